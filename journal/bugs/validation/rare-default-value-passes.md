# A distant default value in under 2% of the rows passed (partly open)

A model found it while adding [the check of default values](../../decisions/gate-default-values.md). With -30 in 1.4% of the cells of a standard normal column,
a window of one published a model that had lost the slope.

**Cause.** The check needed both 10 deviations and 2% of the rows. The harm depends on the share times the squared distance.

**Fix.** Below 2%, the distance must grow so that this product stays the same, and the value must fill 50 rows. Fewer may be a heavy tail.

**Measured** on 42 generated series of normal, log-normal, Pareto, capped, count and sparse columns, with defaults in 0.1% to 2% of the rows.
Of the models over 2% worse, 61 of 95 were rejected, against 44. Of 592 healthy hours, some with a column that widens for good, 4 were rejected or skipped an hour, as before.

**Failed attempt.** Without an upper limit on the variance, a column times 10 was blamed on a default value, because a slight change of its mean implied a small share.
Below 2%, the value must now explain two thirds of the added variance.

**Test.** `test_hour_with_a_faulty_column_is_rejected` in `tests/validation/test_undetected_faults.py`.

**Cost.** None: the same moments decide.

**Still open.** The share is derived from the change of the mean, so a mean that drifts toward the value in the same hour can hide a small share.
