# `predict` mixed two versions of a replaced file

## Found

By a model that wrote none of the code, testing the commands and scoring. After an atomic rename, 200,000 scored rows had
162,640 distinct ids.

## Cause

Each row group opens the path again, with the old footer, and only training checked the file afterwards.

## Fix

`predict` and `evaluate` check each file after its last row, before any output appears. A slow consumer of standard output,
which first showed the bug, no longer holds up the reading, so the test replaces the file between two row groups.

## Test

`tests/export/test_predictions.py::test_file_that_is_replaced_while_it_is_scored_is_an_error`

## Cost

One `stat` for each local file.
