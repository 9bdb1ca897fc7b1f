# `evaluate` dropped all weights if the first file had none

## Found

By a model that wrote none of the code, testing suspected bugs in the readers. Ten unweighted rows in a first file made it
ignore the weights of 20,000 others.

## Cause

Only the first file was asked whether it has the model's weight column.

## Fix

The column is used if any file has it, and a file without it is then refused by name.

## Test

`tests/cli/test_evaluate.py::test_weight_column_is_required_in_every_file_if_one_has_it`

## Cost

Without the column, every file's schema is read twice. Not measured.
