# The open files of concurrent loads were not counted

**Found by** measurements of the memory limit.

**Symptom.** On 4,000 small Parquet files of 400 columns under a limit of 300 MB, a worker peaked at 757 MB with 32 threads, and 631 MB with 2.

**Cause.** An open file takes 4 KB for each column. A load keeps up to 16 to 128 MB of them, also while it waits for memory, and one load ran for each thread.

**Fix.** Only as many local loads run as their open files fit in the limit's reserve, in 48 MB, or in [half of the free memory](open-file-bound-slows-loads.md), and at least two.
On 600 such files with 4 threads under 3 GB, the peak fell from 651 to 679 MB to 507 to 561 MB.

**Test.** `test_loads_of_many_small_files_keep_few_of_them_open` in `tests/nodes/worker/test_hung_reads.py`.

**Cost.** Those 600 files took 4.8 to 5.1 s before and after, on 4 cores.
