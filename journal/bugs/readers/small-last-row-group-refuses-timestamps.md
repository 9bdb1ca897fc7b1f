# A short last row group made nanosecond timestamps invalid

## Found

By a model that wrote none of the code, testing the readers. A column that covered an hour was refused, because its last 3
rows covered a fraction of a second.

## Cause

The range of large integers was judged for each span.

## Fix

If a span's range is too narrow for float64, the file's range decides. Scoring has no such check any more, as in `Model`.
A short file needed [another fix](small-file-refuses-timestamps.md).

## Test

`tests/readers/test_bad_input.py::test_precision_of_integers_is_judged_on_the_whole_file`, and
`tests/export/test_predictions.py::test_few_timestamps_are_scored`.

## Cost

Such a span reads its column of the whole file once more. Not measured.

This fix was replaced: [the leader judges the range](integer-range-depends-on-workers.md), and no reader samples other rows.
