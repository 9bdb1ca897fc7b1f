# `predict` dropped a CSV file's last rows if all their cells were missing

## Found

By a model that wrote none of the code, testing the readers. Ten files of 100 rows gave 996 scores, of which 659 belonged to
another row.

## Cause

Trailing rows of empty cells were taken for a spreadsheet's padding, although the same row was scored in the middle of a
file.

## Fix

A line with the header's number of fields is a row wherever it is. It is scored, or refused if the model allows no missing
cell. Empty lines are still skipped, unless the file has one column.

## Test

`tests/export/test_predictions.py::test_last_rows_whose_cells_are_all_missing_are_scored` and
`test_no_file_or_row_is_skipped`, whose first file no longer ends with such a row.

## Cost

`predict` refused a padded sheet for a model without `missing`, [until a later fix](predict-refuses-trailing-empty-rows.md). Training and `evaluate` still omit such rows, which have no
label.
