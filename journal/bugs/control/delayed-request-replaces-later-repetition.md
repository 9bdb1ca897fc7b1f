# A delayed request replaced a later repetition while the next hour waited

**Found by** a model that wrote none of the code, testing the control plane. A request with another `l2` was delayed in a paused follower, and a
repetition of the model in service was confirmed. The delayed one then got 200 and was published.

**Cause.** A repetition recorded its revision only if the model had no unfinished retrain.

**Fix.** It always records it, and writes are checked by [one rule](../../decisions/write-order.md).

**Test.** `test_delayed_request_is_refused_after_a_repetition_while_the_next_snapshot_is_awaited` in `tests/control/test_write_order.py`.

**Cost.** A repetition without `revision` takes one commit (not measured).
