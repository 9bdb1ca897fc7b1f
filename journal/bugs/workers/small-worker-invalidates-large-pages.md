# One worker's memory limit made a file invalid for the pool

Found by a model that wrote none of the code, testing a pool with mixed memory limits.

**Symptom.** Two workers with 350 MB refused a valid Parquet file in shared storage, and a connected worker with 2 GB never got it.
The model had 24.2 of 26.4 million rows. fastparquet's default output of 5 million rows with three categorical columns, which has
one page for each column, was refused with a limit of 1 GB.

**Cause.** The refusal was an ordinary input error, which the leader applies to every reader of the same storage. The estimate was
four copies of a page of every categorical column at once, although only a dictionary page is decoded whole.

**Fix.**

- A refusal of Arrow batches or Parquet pages states the limit that the file needs, and an inventory states the worker's limit. Only
  workers with that much remain the split's readers. It is invalid once none is connected and every connected member of the pool has sent its inventory.
- Columns with large pages are decoded one at a time, so the estimate is the largest page. A data page counts as stored and
  decompressed. A page may exceed its reservation by the 160 MiB that a CSV parser would take.

**Measurements.** Peak resident memory of `train` with one worker, for files that pyarrow wrote with one page for each column.

| File | Limit | 1497da8 | Now |
|---|---|---|---|
| 5 million rows, 3 categorical columns | 1 GB | 1,011 MB, 11 s | 1,062 MB, 13 s |
| The same | 300 MB | 575 MB, 59 s | 462 MB, 90 s |
| 4 pages of 250 MB | 450 MB | 898 MB, 14 s | 732 MB, 42 s |
| 1 page of 250 MB | 170 MB, just enough | 696 MB with a limit of 150 or 300 MB | 575 MB, 40 s |

**Tests.** `test_file_above_one_memory_limit_goes_to_a_worker_with_a_higher_one` and the next test in `tests/training/test_bad_files.py`,
and the two tests of pages in `tests/readers/test_long_texts.py`.

**Cost.** Files with large pages load more slowly under a tight limit, as the table shows; the runs shared their cores. Two messages
gain a field, and no stored format changes.

**Failed attempt.** With the threshold of Arrow batches, the page of 250 MB was refused at a limit of 300 MB, where 1497da8 trains
within the documented bound.
