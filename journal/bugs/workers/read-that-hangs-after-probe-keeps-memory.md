# Files that hung after their probe kept their worker's memory

**Found by** a model that reviewed the fixes for hung files.

**Symptom.** 12 of 160 CSV files passed their probe and hung in the parser's read. Under a limit of 100 MB, the retrain stayed at 17% coverage, although 92% was readable.

**Cause.** The thread that blocked in the system call also held the parser and the chunk, so their memory could not be freed.

**Fix.** A load or a profile makes its local system calls in another thread, in blocks of 8 MiB, and waits for up to 10 s. It then unwinds as after an I/O error,
discards the pages of the blocked call's buffer, and starts again when that call returns. Each timeout doubles the next one for that split, so slow storage is still read.
The retrain above now publishes without those files after 411 s, in one run on 4 busy cores.

**Failed attempt.** A timeout on every read made a retrain of cached Parquet files 10 to 20% slower. So Parquet loads read directly while their chunks
take less than a quarter of the limit together, which hung ones may keep.

**Tests.** `tests/nodes/worker/test_read_timeouts.py`. It replaces an expected failure that blocked the decoding of a chunk, which storage cannot do.

**Cost.** None was measurable with 4 threads under 3 GB: 1.70 to 1.83 s against 1.71 to 1.95 s for 8 files of 400 columns, and 4.8 to 5.1 s on both sides for 600 small ones.
Loads beyond memory, CSV and Arrow files and profiles pay for the second thread, which was not measured. After a pause of the storage or the process of over 10 s,
the chunks that were loading are read again, and a CSV or Arrow file from its start.
