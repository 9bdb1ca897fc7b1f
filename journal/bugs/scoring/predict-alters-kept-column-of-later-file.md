# `predict --keep` altered the cells of a later file

## Found

By a model that wrote none of the code, testing the commands and scoring. The text `01234` became 1234, and a timestamp lost
its time.

## Cause

Every file's column was cast to the first file's type, and Arrow's safe cast allows both changes.

## Fix

A column of another type is kept only if casting it back gives the same cells. Otherwise the file is refused.

## Test

`tests/export/test_predictions.py::test_kept_column_of_another_type_is_unchanged_or_refused`

## Cost

Text such as `1.50` is refused after a file with numbers in that column.
