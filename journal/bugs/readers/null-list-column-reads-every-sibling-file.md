# An excluded list column of nulls made every file read every other

## Found

By a model that wrote none of the code, testing the readers. 300 small files took 69 s, and 60 files on S3 took 4,236
requests.

## Cause

A column without a vector takes its length from the files beside it, and did so even if it was not used.

## Fix

Only a column that may be used does so. Scoring takes the length from the model.

## Test

`tests/readers/test_vectors.py::test_unused_column_of_null_vectors_opens_no_other_file`

## Cost

None. The same inputs took 2.3 s and 72 requests.
