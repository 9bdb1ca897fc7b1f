# A deleted schedule's cycle refuses a counter that skips half of it

**Found by** a model that wrote none of the code, reading the order of wrapping names. Another reproduced it on real processes.

**Symptom.** A schedule with `day-%d` published `day-08`, and was deleted. A request for `day-24` was refused as older. So is `hour-14` after
the `hour-02` of `hour-%H`. The error names `--allow-older`, which publishes it, and the later names are then ordered by their numbers.

**Cause.** While a scheduled name is in service, `precedes_in_cycle` takes another name for the nearest time that has it.

**Rejected fixes.** Forgetting the cycle with the schedule would let a delayed request for yesterday's `hour-23` replace `hour-00`, which is worse
than a refusal. Modification times [cannot tell](corrected-older-hour-replaces-newer.md) a new counter from a corrected old hour.

**Test.** `test_counter_that_skips_12_names_after_a_wrapping_schedule_is_accepted` in `tests/nodes/coordinator/test_wrapping_names.py` is an expected failure.

Logical times and the watermark have replaced this mechanism: see [the rules and their tests](../tests/schedule-test-successors.md).
