# Large Parquet pages under a small memory limit slow every round (open)

**Found by** a model that wrote none of the code, testing the latest fixes to the readers.

**Symptom.** One row group of 5 million rows had pages of 40 MB. Under a limit of 150 MB, round 1 ended after 22.5 s, against 13.5 s on 85a44dc,
6.2 s with pages of the default size, and 3.6 s without a limit (one run each on 3 shared cores).

**Cause.** Each chunk of a row group reads its pages whole. The [reservation for a large page](unmeasured-batches-exceed-memory-limit.md)
shrinks the chunks, and allows one thread. With two numeric columns, a scan has 30 chunks and reads the file 31 times, against 13 on 85a44dc.

**Open.** No fix was tried. The reservation stays, because such pages exceeded the limit without it.

**Test.** `test_scan_under_a_small_limit_reads_a_long_row_group_at_most_20_times` in `tests/readers/test_memory_estimation.py`, an expected
failure. It counts bytes, not time.
