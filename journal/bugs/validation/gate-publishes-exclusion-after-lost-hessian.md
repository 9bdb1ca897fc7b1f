# Without a stored Hessian, excluding correlated columns published a worse model

A model that wrote none of the code found it, testing the latest changes to the release gate. After one byte of the stored Hessian was
corrupted, a request that excluded 20 correlated columns was published 6% worse.

**Cause.** The identity stood in for the Hessian, which values k correlated columns at about 1/k of their worth. An
[earlier fix](gate-ignores-rare-categories-without-hessian.md) had extended that assumption from models without a Hessian to those that had lost it.

**Fix.** Without the Hessian, the worth of an omitted column is unknown, and the request is rejected. A first attempt valued the columns as if
they were perfectly correlated, which [missed a rare flag](gate-publishes-flag-exclusion-after-lost-hessian.md).

**Test.** `test_an_exclusion_is_rejected_until_a_retrain_has_replaced_a_lost_hessian` in `tests/validation/test_substitute.py`.

**Cost.** After the loss of the Hessian on every replica, even a harmless exclusion needs an override, or one published retrain before it.
That case of `test_the_gate_values_only_rare_categories_if_the_stored_hessian_is_corrupt` is an expected failure.

**Closed** by [scoring the model in service exactly](../../decisions/gate-exact-comparison.md), which needs no stored Hessian.
