# `predict` printed part of its output before it failed

## Found

By a model that wrote none of the code, testing the clients. It exited 2 after it had printed the scores of the first file.

## Cause

Only an output file was written atomically.

## Fix

Standard output is collected in a temporary file, and copied after the last row.

## Test

`tests/export/test_predictions.py::test_standard_output_is_empty_after_an_invalid_row`

## Cost

Temporary disk space for the output, and a pipe gets its first row later.
