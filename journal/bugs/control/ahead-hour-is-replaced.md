# A due hour replaces the later hour that a request has published

**Found by** a model that wrote none of the code, testing the order of wrapping names.

**Symptom.** With `hour-%H`, a request published `hour-11` ahead of the schedule. After a restore, the due `hour-10` replaced it.

**Cause.** A scheduled retrain with a wrapping name is not compared with the model in service.

**Open,** with or without a restore, as in 0.3.0. A comparison of modification times was [removed](corrected-older-hour-replaces-newer.md).
The case looks the same as a fresh hour after a request for yesterday's `hour-11`, where a refusal stalls the schedule.

**Test.** `test_schedule_keeps_a_requested_later_hour` in `tests/nodes/coordinator/test_wrapping_names.py`, an expected failure.

Logical times and the watermark have replaced this mechanism: see [the rules and their tests](../tests/schedule-test-successors.md).
