# Hung CSV files kept their workers from loading any other file

A model that wrote none of the code found it, testing storage faults. Reads of 3 of 36 CSV files hung. The retrain stayed at
41.7% coverage, although 91.7% was readable.

**Cause.** A stalled load did not count towards the worker's threads, but its parser's buffers still counted towards their
quarter of the memory limit. No other CSV or Arrow load could start.

**Fix.** A split's first load reads one byte of each local file before it parses. If it stalls up to there, it releases its
buffers, and starts again when the read returns. A load that stalls later keeps its buffers, but outside that quarter.

Ignoring all stalled loads was rejected: after a pause of the whole disk, 32 parsers would resume at once and exceed the limit.
So all parsers together get three quarters of it. Files that hang after their first byte have
[a fix of their own](hung-sector-blocks-healthy-csv-files.md).

**Test.** `test_buffers_of_hung_files_do_not_block_the_other_loads` in `tests/nodes/worker/test_bad_files.py`.

**Cost.** One more read of each local CSV or Arrow file, not measured. While loads are stalled, fewer rows stay in memory.
