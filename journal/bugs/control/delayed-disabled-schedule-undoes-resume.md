# Delayed disabled settings undid a later `model resume`

**Found by** a model that wrote none of the code, testing the control plane. A `PUT /v1/schedule` with `"enabled": false` was delayed in a paused
follower, and got 200 after the resumption.

**Cause.** The two commands compared different revisions, although both pause the schedule.

**Fix.** Writes are checked by [one rule](../../decisions/write-order.md), from their effect.

**Test.** `test_delayed_disabled_settings_do_not_undo_a_resumption` in `tests/control/test_write_order.py`.

**Cost.** After a resumption, such a `PUT` needs `revision`, as the reference states for a pause.
