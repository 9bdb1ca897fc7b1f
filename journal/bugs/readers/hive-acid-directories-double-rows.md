# Hive's replaced `base_N` directories were trained on

## Found

By a model that wrote none of the code, testing suspected bugs in the readers. After `INSERT OVERWRITE`, the old and the new
rows were both used.

## Cause

Hive keeps its log in the metastore, so no marker file identified the table.

## Fix

A `delta_N_M` directory is refused, and so is a `base_N` beside any other visible entry. Choosing the newest base was
rejected, because only the metastore knows whether it was committed.

## Test

`tests/readers/test_snapshots.py::test_table_with_a_log_is_refused_by_name`

## Cost

Such a table must be compacted and cleaned, or exported.
