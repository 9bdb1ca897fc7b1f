# A window's first midnight was rejected (open)

A model found it while testing the check of default values. A local hour differed between time zones whose click rates differed. When the first
zone wrapped from 23 to 0, the column's deviation rose from 0.5 to 9, and the check of deviations rejected the hour.

**Cause.** That check did not know what the check of default values does: that a column whose majority value changes between snapshots is cyclic.

**Failed attempt.** A column whose majority value had changed in the last accepted snapshot could widen, if its largest magnitude stayed within a factor of 2.

**Retest.** The first version exempted any change that did not raise that magnitude, for 168 snapshots. A model that wrote none of the code found that a price whose floor had
once changed could then be divided by 10. `test_a_price_whose_floor_has_changed_may_not_change_its_units` shows it.

**Measured** on 16 generated series with three zones. Where one zone has over 55% of the rows, none of 10 had a rejected or skipped hour, against 5. Of the 6 others,
2 had one, against 6. The same column times 10 was rejected in 10 of 16, as before.

**Why it was reverted.** The exemption covered any widening that kept the peak, even 27-fold. A model that wrote none of the code gave 60% of a column a floor that changed every hour,
and set 5% of one hour's cells to 0. That hour was published and never skipped. The next three served log-losses were 0.495, 0.399 and 0.493, against 0.466, 0.377 and 0.464 without
the attempt. Smaller units in 30% of the cells passed too. A wrong model is worse than one override.

**Not tried.** An exemption only for integer columns, or for cells within the range of earlier majority values.

**Tests.** `test_a_local_hour_that_predicts_clicks_may_wrap_at_the_first_midnight` in `tests/validation/test_culprits.py` is an expected failure.
`test_default_value_is_rejected_in_a_column_whose_majority_value_changes` in `tests/validation/test_known_misjudgments.py` fails with the attempt.
