# A model of 0.3.0 scores a category with a CSV escape as unseen

## Found

By a model that wrote none of the code, comparing with release 0.3.0. That release stored the unquoted cell `27\" monitor` with its
backslash. With that model, the mean score of those rows fell from 0.39 to 0.11 after the upgrade, and `predict` exited 0.

## Cause

The reader now removes the escape, so the cell no longer matches the stored category.

## Fix

The changelog has an upgrade step: retrain such a model. The code is unchanged, because the old reading was the bug: that model already scored the
real value `27" monitor` as unseen, from Parquet and through `Model`. Matching a category without its backslashes was not built,
because a backslash can be part of a real value.

## Test

None of its own. `test_backslash_outside_quotes_is_an_escape_only_if_a_row_needs_it` in `tests/readers/test_csv.py` covers the reading.

## Cost

Until it is retrained, such a model scores those cells as unseen.
