# A window's first midnight was rejected (partly open)

A model found it while testing the check of default values. A local hour differed between time zones whose click rates differed. When the first
zone wrapped from 23 to 0, the column's deviation rose from 0.5 to 9, and the check of deviations rejected the hour.

**Cause.** That check did not know what the check of default values does: that a column whose majority value changes between snapshots is cyclic.

**Fix.** A column whose majority value changed in the last accepted snapshot may widen, if its largest magnitude stays within a factor of 2.

**Retest.** The first version exempted any change that did not raise that magnitude, for 168 snapshots. A model that wrote none of the code found that a price whose floor had
once changed could then be divided by 10. `test_a_price_whose_floor_has_changed_may_not_change_its_units` shows it.

**Measured** on 16 generated series with three zones. Where one zone has over 55% of the rows, none of 10 had a rejected or skipped hour, against 5. Of the 6 others,
2 had one, against 6. The same column times 10 was rejected in 10 of 16, as before.

**Tests.** Those of a local hour in `tests/validation/test_culprits.py`.

**Cost.** In such an hour, smaller units in only a part of the rows are not found by the deviation. A wraparound gives the same cells.

**Still open.** If no zone has most rows, the column is not known to be cyclic, and one override is needed. Counting any frequent value would also exempt a count whose mode alternates.
