# The model's own rows were out of sample after a small correction (partly open)

A model that wrote none of the code found it, testing [the comparison of means](new-rows-count-as-in-sample.md). After 1% of the cells of one of six columns were corrected, `is_in_sample` was false, as in release 0.5.0.

**Cause.** The flag took the mean square of the columns' differences, which one column dominates.

**Fix.** The rows are also in sample if their weight and clicks are unchanged, and at least half of the stored means are equal. A mean of independent rows is that close with a probability of 0.1%.
The totals are required because a generated column, such as a rotation of categories, has the same mean in any hour.

**Test.** `test_rows_stay_in_sample_if_a_few_cells_of_one_column_are_corrected` in `tests/validation/test_known_misjudgments.py`, and
`test_replaced_files_are_in_sample_only_if_they_keep_the_rows` in `tests/validation/test_served_evaluation_issues.py`.

**Cost.** None.

**Still open.** Late labels make the flag false if they come with a corrected column, or with renamed files and a large holdout, which then holds out other rows.
The second case has an expected failure, `test_rows_stay_in_sample_if_late_clicks_redraw_a_large_holdout`.

**Failed attempt.** [A holdout widens the limit](holdout-made-new-rows-in-sample.md) only if the clicks are unchanged. A tolerance for them was simulated on new snapshots of 100,000 rows with 6 features and a holdout of 0.2.
It raised the share that counts as in sample from 0.1% to 1.5% for 5 late clicks, and to 13% for 50. An exact comparison needs the means of the held-out rows, which workers do not sum.
