# `45.300` was read as a fraction beside a column of decimal commas

## Found

By two models that wrote none of the code, testing the readers. In a tab-delimited German export with `price` = `12,53`, the
`income` `45.300` became 45.3, so its coefficient was 1,000 times too large. So did a rare `2.155` among cells like `546`, and
`1.520` in a file after one with `546`.

## Cause

A point was assumed for a column in which every point is ambiguous, whatever the file's other columns showed.

## Fix

`FileContext` refuses a file in which it has assumed a point in one column and read a decimal comma in another. Only columns that are
converted to numbers count, so a category or an excluded list such as `1,2` does not. Neither do a model's `decimal_comma_columns`.
One column still never changes the value of another: [that was a bug](csv-dialects.md).

## Test

`test_point_is_not_assumed_beside_a_column_with_decimal_commas` and the next test in `tests/data/test_csv.py`, and
`test_only_the_scored_file_contradicts_an_assumed_point_in_another_column` in `tests/export/test_predictions.py`.

## Cost

No additional read. A file that really mixes both marks must be rewritten if every fraction of one column looks like `1.520`.
Without a decimal comma in a numeric column that is read, the point is still assumed.
`test_point_is_not_assumed_beside_an_excluded_column_with_decimal_commas` is the expected failure.
