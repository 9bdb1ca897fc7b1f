# The next due time replaces a promoted model with an older hour (open)

**Found by** a model that wrote none of the code, testing the fix for [promotions](late-scheduled-hour-replaces-promotion.md).

**Symptom.** The pattern was `hour-%H`, and the interval was shorter than an hour. The scheduled retrain waited for `hour-05`, and
the promotion of an `hour-06` candidate superseded it. The next due time submitted `hour-05` again, which then replaced `hour-06`.
Release 0.3.0 does so too. With an interval of one hour, `hour-06` stayed in service.

**Cause.** `Admission.is_new_attempt_needed` repeats a failed scheduled retrain that never listed its files, even a superseded one.
`check_order` exempts an unfinished retrain that has a `name_cycle`.

**Idea for a fix**, not tried. Do not repeat a superseded retrain within the same cycle of its name, as for a cancelled one.

**Test.** `test_next_due_time_does_not_replace_the_promoted_model_of_a_later_hour` in
`tests/coordinator/test_repeated_due_times.py` is an expected failure.
