# Concatenated files were read as empty if the last one was

Found by a model that wrote none of the code, testing the fixes of the readers. `train` used 2,000 of 6,000 rows, with
coverage 1.

**Cause.** The search for another file's start was skipped if the footer had no rows.

**Fix.** It runs then too, for Parquet and Arrow.

**Test.** `tests/readers/test_corruption.py::test_concatenation_that_ends_with_an_empty_file_is_refused`

**Cost.** The few bytes before an empty file's footer are read.
