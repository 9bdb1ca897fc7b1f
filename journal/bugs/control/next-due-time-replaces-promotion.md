# The next due time replaces a promoted model with an older hour

**Found by** a model that wrote none of the code, testing the fix for [promotions](late-scheduled-hour-replaces-promotion.md).

**Symptom.** The pattern was `hour-%H`, and the interval was shorter than an hour. The scheduled retrain waited for `hour-05`, and
the promotion of an `hour-06` candidate superseded it. The next due time submitted `hour-05` again, which then replaced `hour-06`.
Release 0.3.0 does so too. With an interval of one hour, `hour-06` stayed in service.

A request for `hour-23` also counted as newer than the `hour-00` in service, and so did an override.

**Cause.** Wrapping names were ordered only at the moment when one retrain met an unfinished one. The model in service had no
position in the cycle, so a retrain that was submitted later was compared by name, or not at all.

**Fix.** The schedule skips a name that the snapshot in service has superseded in the same cycle, unless that was requested with
`--allow-older`. The model's record keeps the cycle of the scheduled retrain in service, and `precedes_in_cycle` refuses a request or
an override whose name precedes it and cannot have recurred. Two wider rules [stalled the schedule](corrected-lag-stalls-schedule.md)
and [published an old hour](corrected-older-hour-replaces-newer.md).

**Test.** `tests/nodes/coordinator/test_repeated_due_times.py`, and `tests/nodes/coordinator/test_wrapping_names.py`.

**Cost.** One stored field with a default. While its name is the superseded one, the schedule reports that its snapshot is
older. After an upgrade, the rule for requests applies from the next scheduled publication.

**Open.** Yesterday's name [can still pass for today's](corrected-older-hour-replaces-newer.md).

Logical times and the watermark have replaced this mechanism: see [the rules and their tests](../tests/schedule-test-successors.md).
