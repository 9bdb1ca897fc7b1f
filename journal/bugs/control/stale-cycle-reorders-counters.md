# A deleted schedule still ordered names by its cycle

**Found by** a model that wrote none of the code, testing the order of wrapping names.

**Symptom.** After an `hour-%H` schedule was deleted, `hour-20` replaced `hour-22`, a request for `hour-22` was refused as older than
`hour-19`, and a schedule without a pattern stalled.

**Cause.** The model kept the cycle until another due time was accepted, and applied it to any two names.

**Fix.** The cycle [applies](corrected-older-hour-replaces-newer.md) only while its own name is in service, and never to a due time.

**Test.** `test_counters_after_a_wrapping_schedule_are_ordered_by_their_numbers` in `tests/nodes/coordinator/test_wrapping_names.py`.

**Cost.** While the deleted schedule's last hour is in service, a [counter that skips 12 or more names](deleted-schedule-refuses-skipping-counter.md) needs `--allow-older`,
until the clock is within one interval of that hour.
