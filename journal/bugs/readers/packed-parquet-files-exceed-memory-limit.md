# Many small, wide Parquet files exceeded the memory limit (partly open)

**Found by** a model that wrote none of the code, measuring workers' peak memory.

**Symptom.** With 1,000 files of 100 rows and 400 features, a worker peaked at 723 MB under a limit of 100 MB.

**Cause.** An open file takes 3.9 KB for each column. A chunk packed files with up to 16,384 columns in all, whatever the limit, and each
concurrent load references the files of two chunks.

**Fix.** A chunk packs one column for each 64 KiB of its maximum size, but at least 2,048 and at most 16,384. The same run peaks at 361 MB.

**Test.** `test_open_files_of_a_packed_chunk_follow_the_memory_limit` in `tests/readers/test_memory_limit.py`.

**Cost.** Below a limit of about 2.3 GB, small files form more and smaller chunks. The effect on a round's time was not measured.

**Still open.** Nothing reserves memory for the open files. By the figures above, each load holds up to 16 MB or a sixteenth of the limit, and at most 128 MB,
so a worker with many threads and a full cache can still exceed its bound. That was not reproduced, and has no test.
