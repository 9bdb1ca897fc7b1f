# A window's first midnight was rejected (partly open)

A model found it while testing the check of default values. A local hour differed between time zones whose click rates differed. When the first
zone wrapped from 23 to 0, the column's deviation rose from 0.5 to 9, and the check of deviations rejected the hour.

**Cause.** That check did not know what the check of default values does: that a column whose majority value changes between snapshots is cyclic.

**Fix.** The deviation of such a column may change as long as its largest magnitude does not double. Other units and extreme cells raise that.

**Measured** on 16 generated series with three zones. Where one zone has over 55% of the rows, none of 10 had a rejected or skipped hour, against 5. Of the 6 others,
2 had one, against 6. The same column times 10 was rejected in 10 of 16, as before.

**Tests.** Those of a local hour in `tests/validation/test_culprits.py`.

**Cost.** A cyclic column whose units shrink in a window is no longer found by its deviation. Its values then lie in the column's own range.

**Still open.** If no zone has most rows, the column is not known to be cyclic, and one override is needed. Counting any frequent value would also exempt a count whose mode alternates.
