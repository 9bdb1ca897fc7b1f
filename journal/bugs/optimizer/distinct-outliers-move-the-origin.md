# Many distinct outliers moved a column's origin

Found by a model that was building [column origins](../../decisions/column-origins.md).

**Symptom.** With `--missing indicator`, ten distinct values from 1e9 in a standard normal column with nulls gave the slope 8e-9 instead of 1, in a converged model.

**Cause.** The sketch omits four distinct values on each side, and estimated the median by the mean of the others.

**Fix.** A profile also has each column's cells at 129 evenly spaced ranks. The sketch's estimate, or the previous origin, is kept only if it is near their
quantiles. Otherwise the origin is [a point of a grid near their median](added-constant-changes-heavy-tailed-origin.md). An outlier counts as one cell, whatever its value.
Workers of release 0.5.0 send no such ranks, so they count once they cover a sixth of the cells.

**Attempts.**

| Estimator | Outcome |
|---|---|
| The nearer fourth extreme, if the mean ± the deviation passes one | Outliers on both sides defeated it in 32 of 50 seeds |
| The weighted median of the 32 distinct values with the lowest hashes | It passed on continuous columns. By calculation, it misses all 20 values of a count beside 1,000 outliers in half of the cases |
| A histogram with three sampled values in each bin and no slots | It failed the generated test with 2,000 outliers around a narrow column |
| A histogram of 32 bins of the cells' bits, with a sample of distinct values | 1,000 distinct outliers in the bin of 12 years became the origin, and its bins depended on an added constant |
| A sample of rows | Not built. The model would depend on the files' names and order |

**Tests.** `tests/model/test_origins.py`: `test_origin_ignores_distinct_outliers_in_any_division_and_order`,
`test_origin_ignores_many_distinct_outliers_beside_few_values` and `test_distinct_outliers_do_not_change_the_slope_of_a_column_with_nulls`.

**Cost.** In two runs on busy cores, a normal column's profile took 7 ns a cell for float32 and 10 to 16 ns for float64, against 3.5 without ranks in an earlier run, and 19 with the histogram.
It takes 1 kB more for each column of a split. Merging one column of 2,000 splits took 10 ms. A heavy-tailed column can get another origin once. The effect on a whole retrain was not measured.
