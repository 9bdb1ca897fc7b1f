# A holdout made new rows count as in sample

A model that wrote none of the code found it, testing an unreleased change to `served_evaluation`. With 6 features and a `holdout_fraction` of 0.2,
`is_in_sample` was true for 8 of 16 snapshots of wholly new rows. Without the holdout, it was true for none.

**Cause.** [The comparison of means](new-rows-count-as-in-sample.md) widened its limit for the holdout, up to the median distance of independent rows.

**Fix.** A holdout widens the limit only if the window's weight and clicks, held-out ones included, are unchanged.

**Test.** `test_a_large_holdout_does_not_make_new_rows_in_sample` in `tests/validation/test_served_evaluation_issues.py`.

**Cost.** A correction that also redraws a large holdout counts as new rows.
