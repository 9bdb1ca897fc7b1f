# The next due time replaces a promoted model with an older hour

**Found by** a model that wrote none of the code, testing the fix for [promotions](late-scheduled-hour-replaces-promotion.md).

**Symptom.** The pattern was `hour-%H`, and the interval was shorter than an hour. The scheduled retrain waited for `hour-05`, and
the promotion of an `hour-06` candidate superseded it. The next due time submitted `hour-05` again, which then replaced `hour-06`.
Release 0.3.0 does so too. With an interval of one hour, `hour-06` stayed in service.

A request for `hour-23` also counted as newer than the `hour-00` in service, and so did an override.

**Cause.** Wrapping names were ordered only at the moment when one retrain met an unfinished one. The model in service had no
position in the cycle, so a retrain that was submitted later was compared by name, or not at all.

**Fix.** A wrapping name stands for a time: the nearest to the one that the schedule names when the retrain is submitted. If its
files exist, that time is at most one interval ahead of the clock. The model's record keeps the schedule's cycle and the submission
time of the retrain in service. `precedes_in_cycle` compares the two times at admission, and again in the transaction that publishes.
An earlier time needs an operator's `--allow-older`. That guess [stalled the schedule](corrected-lag-stalls-schedule.md), which now
skips a name only on further evidence, such as that the snapshot in service has superseded it.

**Test.** `tests/coordinator/test_repeated_due_times.py`, and `tests/coordinator/test_wrapping_names.py`.

**Cost.** Three stored fields with defaults. Until its name reaches the hour in service, the schedule reports that its snapshot is
older, as it does for dated names. After an upgrade, the rule applies from the next publication.
