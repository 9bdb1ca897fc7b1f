# A short file made nanosecond timestamps invalid

Found by a model that wrote none of the code, testing the fixes of the readers. A column that covered a day was refused,
because the 3 rows of the last file covered 1 ms.

**Cause.** The range of large integers was judged for each file.

**Fix.** If a file's range is too narrow for float64, up to 17 evenly spaced other files of its snapshot extend it. A file
that is trained on alone is judged alone.

**Test.** `tests/cli/test_partitioning.py::test_small_last_file_of_timestamps_is_trained_on`

**Cost.** Such a file lists its snapshot, and reads that column of other files until the range suffices. Not measured. A
worker that holds only narrow files still refuses them.

This fix was replaced: [the leader judges the range](integer-range-depends-on-workers.md), and no reader samples other rows.
