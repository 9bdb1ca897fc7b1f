# `45.300` was read as a fraction beside a column of decimal commas (partly open)

## Found

By two models that wrote none of the code, testing the readers. In a tab-delimited German export with `price` = `12,53`, the
`income` `45.300` became 45.3, so its coefficient was 1,000 times too large. So did a rare `2.155` among cells like `546`, and
`1.520` in a file after one with `546`.

## Cause

A point was assumed for a column in which every point is ambiguous, whatever the file's other columns showed.

## Failed attempt

The bug is open. `--decimal ,` reads such a file correctly.

Commit 3a33a316 refused a file in which a point was assumed in one column and a decimal comma was read in another. It was reverted.
A model that wrote none of the code, testing that commit, trained on rows like `45.629<TAB>11,87`, where other rows prove the point.
The model could not score its first 3 training rows, and a part file of those rows failed `train`. Of the two options that the error
advised, `--decimal .` failed, and `--decimal ,` scored 1, 1, 1 instead of 0.495, 0.684, 0.455. The check also missed decimal commas
that were only in another file of the snapshot.

One file cannot decide this. A fix needs the split summaries and the model to record the columns whose point is proven, which changes
both formats. That was not attempted.

## Test

Expected failures: `test_point_is_not_assumed_beside_a_column_with_decimal_commas` in `tests/readers/test_csv.py`, and the two tests
`test_*_contradicts_an_assumed_point_in_another_column` in `tests/export/test_predictions.py`.
The test `test_*_with_both_decimal_marks_*` in each of those files fails with the reverted commit.

**Closed** by [refusing the ambiguous file](../../decisions/csv-ambiguities.md), with an option that settles it.
