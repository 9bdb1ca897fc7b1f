# A column that varied only beyond float32 may become constant

A model found it while testing the check of default values. A column of 10^8 plus a small integer became one constant, and the model without its slope was published.

**Cause.** Modes are float32, so the accepted snapshots seem to have had that one value all along.

**Failed attempt.** A column whose deviation is within a few float32 steps of its values had no mode. With a window of one, that rejected all 3 generated faults, against none before.
But a window's column sums have float32 extremes, and equal extremes make the variance 0. So such a column looked constant in every window
and varying in a single snapshot, and 27 of 420 healthy retrains were rejected or skipped an hour, against none. It was reverted.
A fix needs float64 extremes and means in `ColumnSums`, which are float32 so that 1,000 snapshots fit in a message.

**Test.** `test_a_column_that_varied_beyond_float32_may_not_become_constant` in `tests/validation/test_undetected_faults.py` is an expected failure.

**Later change.** [This decision](../../decisions/gate-accepted-ranges.md) supersedes what is called open above.
