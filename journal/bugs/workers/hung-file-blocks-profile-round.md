# One hung file kept its worker from profiling any other

A model that wrote none of the code found it, testing storage faults. One worker had 14 CSV files with a categorical column, of
which one hung. Round 0 stayed at 50% coverage.

**Cause.** The hung job kept its memory reservation, and the other jobs waited for it without a timeout.

**Fix.** A job reads one byte of each local file before it reserves memory, and counts as stalled if that hangs. For later
stalls, it follows the [rule of the loads](hung-csv-files-block-healthy-files.md), with the same limit.

**Test.** `test_buffers_of_hung_files_do_not_block_the_other_profiles` in `tests/nodes/worker/test_bad_files.py`.

**Cost.** One more read of each local file that is profiled, not measured.
