# Parquet files that hung midway blocked their worker's other files

**Found by** a model that reviewed the fix for [CSV files that hang midway](hung-sector-blocks-healthy-csv-files.md).

**Cause.** A Parquet file is read after memory has been reserved for its chunk or its profile, and a blocked read keeps that memory.
Two hung chunks could hold the whole limit. A hung chunk also counted as about to finish, so other splits' rows were not evicted.

**Fix.** Parquet reads that were not probed may hold a quarter of the limit. A chunk or a profile beyond that first reads its
column chunks in blocks of 256 KiB, and reserves memory afterwards. The probe covers only the split's row groups and columns, so a bad
sector elsewhere in the file costs no rows. A row group is probed only before its first read.
Rows are also evicted for the buffers of a stalled chunk: a first version without that passed its tests, but a real worker
with a limit of 200 MB stayed at 8% coverage.

**Tests.** `tests/nodes/worker/test_hung_reads.py`, and the Parquet cases of `tests/nodes/worker/test_bad_files.py`.

**Result**, one run each on 3 busy cores: 3 of 36 files hung at 60% under a limit of 100 MB. The retrain stayed at 2.8% coverage before the fix. It now
publishes without those files after 120 s, against 14 s without a fault. With larger files under 200 MB, it was in round 7 after 332 s, each at 92% coverage.

**Cost.** Where the chunks that are being loaded exceed a quarter of the limit, their first load reads them twice, the second time usually from the
page cache.

**Failed attempt.** Every chunk was probed in every round, and chunks took 3/8 of the memory instead of half. A model that wrote none of the code, comparing
releases, found that a row group of 600 MB under a limit of 400 MB was then read 7.0 times in each round instead of 2.3. It is now read 2.5 times.

**Rejected.** Probing the whole file, as for CSV, would read it once for each of its splits. Letting other loads exceed the limit
would trade a delay for an out-of-memory kill when the reads resume.

**Limits.** Files that hang in a later read have [a fix of their own](read-that-hangs-after-probe-keeps-memory.md).
