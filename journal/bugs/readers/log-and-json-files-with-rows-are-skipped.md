# `.log` and small `.json` files with rows were skipped

## Found

By a model that wrote none of the code, testing the readers. `train` exited 0 on 1,000 of 2,000 rows.

## Cause

`.log` counted as documentation, and any JSON object of up to 1 MiB as a model or a schema. pandas writes a table as one
object.

## Fix

A `.log` file is refused like any other unknown file. A JSON object is skipped only if it is a model or a manifest, or has no
list of records and no parallel columns with a number. One flat object cannot be told from a file of metrics, and is still
skipped.

## Test

`tests/readers/test_snapshots.py::test_json_table_is_an_error` and `test_file_that_may_hold_rows_is_an_error`.

## Cost

A log among the data files needs a leading `.` or `_`.
