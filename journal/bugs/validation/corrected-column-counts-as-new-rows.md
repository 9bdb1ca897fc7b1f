# The model's own rows are out of sample after a small correction (open)

A model that wrote none of the code found it, testing [the comparison of means](new-rows-count-as-in-sample.md). After 1% of the cells of one of six columns are corrected, `is_in_sample` is false, as in release 0.5.0.
Late labels make it false too, if they come with renamed files and a large holdout, which then holds out other rows.

**Cause.** The flag takes the mean square of the columns' differences, which one column dominates.

**Failed attempts.**

- The rows were also in sample if their weight and clicks were unchanged, and at least half of the stored means were equal. [New rows of a stratified sample](stratified-new-rows-count-as-in-sample.md) satisfy that too, so the rule was removed.
- [A holdout widens the limit](holdout-made-new-rows-in-sample.md) only if the clicks are unchanged. A tolerance for them was simulated on new snapshots of 100,000 rows with 6 features and a holdout of 0.2.
  It raised the share that counts as in sample from 0.1% to 1.5% for 5 late clicks, and to 13% for 50. An exact comparison needs the means of the held-out rows, which workers do not sum.

**Test.** `test_rows_stay_in_sample_if_a_few_cells_of_one_column_are_corrected` and `test_rows_stay_in_sample_if_late_clicks_redraw_a_large_holdout` in `tests/validation/test_known_misjudgments.py` are expected failures.
