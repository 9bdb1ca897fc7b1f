# The number of workers decided whether `1.1` and `1.10` merged

## Found

By a model that wrote none of the code, testing the commands and scoring. A time-ordered CSV file gave two features with one
worker, and one with two.

## Cause

Each part of the file was profiled as a file of its own.

## Fix

That of [version strings](version-strings-merge.md).

## Test

`tests/cli/test_partitioning.py::test_model_does_not_depend_on_files_row_groups_or_workers`

## Cost

No further cost.
