# Many distinct outliers move a column's origin

Found by a model that was building [column origins](../../decisions/column-origins.md). **Open.**

**Symptom.** With `--missing indicator`, ten distinct values from 1e9 in a standard normal column with nulls cost the column its slope. Three do not.

**Cause.** The sketch omits four distinct values on each side, and estimates the median by the mean of the others.

**Attempts.** Two other estimators were prototyped outside the trainer. Each cell counts the origins, of 50 seeds, that lie over 10 standard deviations of the
clean cells from the median, with 20,000 cells and 10 outliers.

| Estimator | Normal, one side | Normal, both sides | Unix times, one side |
|---|---|---|---|
| Today's | 50 | 50 | 50 |
| The nearer fourth extreme, if the mean ± the deviation passes one. It needs no new format | 0 | 32 | 0 |
| The weighted median of the 32 distinct values with the lowest hashes, which merge exactly | 0 | 0 | 0 |

The first was dropped, because outliers on both sides defeat it. The second is the likely fix, but was not finished in the time. It needs a new field of the
profile, since 0.5.0 unpacks sketches of a fixed size, and a kernel: the prototype in NumPy took 226 ns a cell instead of 3.5 ns, in one run on busy cores.

**Test.** `tests/model/test_known_issues.py::test_distinct_outliers_do_not_change_the_slope_of_a_column_with_nulls[10]` is an expected failure.
