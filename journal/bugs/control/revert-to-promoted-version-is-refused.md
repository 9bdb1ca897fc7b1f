# A label change could not be reverted to a promoted version

**Found by** a model that wrote none of the code, testing the control plane. `model revert` exited 1 with the promotion's error about the label.

**Cause.** That check applied to every version that was trained as a candidate.

**Fix.** It applies to a promotion, and to a revert to a candidate that has never been in service.

**Test.** `test_only_a_promotion_must_keep_the_label` in `tests/control/test_write_order.py`, and `tests/cli/test_repeated_promotion.py`.

**Cost.** None.
