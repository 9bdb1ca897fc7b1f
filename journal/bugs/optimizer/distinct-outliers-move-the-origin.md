# Many distinct outliers moved a column's origin

Found by a model that was building [column origins](../../decisions/column-origins.md).

**Symptom.** With `--missing indicator`, ten distinct values from 1e9 in a standard normal column with nulls gave the slope 8e-9 instead of 1, in a converged model.

**Cause.** The sketch omits four distinct values on each side, and estimated the median by the mean of the others.

**Fix.** A profile also has a histogram of at most 32 bins of the cells' float64 bits, with a sample of distinct values. It merges exactly.
The sketch's estimate, or the previous origin, is kept only if it is near the histogram's quantiles. Otherwise the origin is the median of the sampled values in the
bin that holds the median. Workers of release 0.5.0 send no histogram, so one counts once it covers a sixth of the cells.

Origins over 10 standard deviations from the median of 20,000 clean cells, in 300 seeds. The outliers are on one side or both, 1e3 to 1e15 deviations away.

| Clean cells | 10 outliers | 100 | 2,000 | 8,000 |
|---|---|---|---|---|
| Normal, normal around -1e12, a flag, or Poisson counts | 0 | 0 | 0 | 0 |
| 12 years | 0 | 0 | 1 | 1 |
| The Unix times of one hour | 0 | 0 | 0 | 4 |

Ten outliers from 1e15 or 1e30 now give the slope 1.017. From 1e60, the retrain ends unconverged and names the column.

**Attempts.**

| Estimator | Outcome |
|---|---|
| The nearer fourth extreme, if the mean ± the deviation passes one | Outliers on both sides defeated it in 32 of 50 seeds |
| The weighted median of the 32 distinct values with the lowest hashes | It passed on continuous columns. By calculation, it misses all 20 values of a count beside 1,000 outliers in half of the cases |
| The histogram with three sampled values in each bin and no slots | It failed the generated test with 2,000 outliers around a narrow column |
| A sample of rows | Not built. The model would depend on the files' names and order |

**Limit.** The origin can still be an outlier if those in the median's bin have about as many distinct values as its other cells, or more.

**Tests.** `tests/model/test_origins.py`: `test_origin_ignores_distinct_outliers_in_any_division_and_order` and
`test_distinct_outliers_do_not_change_the_slope_of_a_column_with_nulls`. `test_origin_ignores_outliers_that_share_the_bin_of_the_median` is an expected failure.

**Cost.** In one run on busy cores, a normal column's profile took 17 ns a cell, against 3.5 in an earlier run, and about 1 kB more for each split. Merging the histograms of 2,000 splits
of 400 columns took 2.5 s. A heavy-tailed column, whose mean is far from its median, can get another origin once. The effect on a whole retrain was not measured.
