# A shard without rows was refused for its columns

## Found

By a model that wrote none of the code, testing the files of other writers. `train` refused the Parquet file of `pd.DataFrame([])`, and one
with only text types. `predict --keep id` failed if the first file was empty and had null types.

## Cause

Columns were checked before any row was known, and the first file gave the output's types.

## Fix

If a Parquet or Arrow file fails the check of its columns, `is_empty_file` decides: a file without rows is skipped by loading, profiling,
`manifest`, `predict` and `evaluate`. The first file with rows gives the kept columns' types. A CSV file is still checked, because
a line that was taken for its header may be its only row.

## Test

`tests/cli/test_empty_shards.py`

## Cost

A file with invalid columns is opened once more, and an Arrow file's first batches are read. Not measured.
