# A delayed request for hour-23 replaces a later request's hour-00

**Found by** a model that wrote none of the code, testing the latest fixes to requests and backups.

**Symptom.** A schedule with `hour-%H` was paused. A request for `hour-23` waited for a worker while one for `hour-00` was
published, and then replaced it.

**Cause.** The queue ordered two operators' requests by their numbers alone.

**Open.** Ordering them by the cycle and their modification times let [a corrected old hour replace the newest](corrected-older-hour-replaces-newer.md),
which is worse, so that fix was undone. An override of `hour-23` hides the rejection of `hour-00` from `status` for the same reason.

**Test.** `test_request_after_a_wraparound_supersedes_the_delayed_request` and
`test_override_keeps_the_failure_of_the_hour_after_a_wraparound` in `tests/nodes/coordinator/test_wrapping_names.py`, both expected failures.

Logical times and the watermark have replaced this mechanism: see [the rules and their tests](../tests/schedule-test-successors.md).
