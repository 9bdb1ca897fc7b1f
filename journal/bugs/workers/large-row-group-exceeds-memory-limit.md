# A large row group or batch exceeded the memory limit

**Found by** a model that wrote none of the code, trying other inputs for the memory fixes.

**Symptom.** Under a limit of 400 MB with 2 threads, where the bound is about 800 MB, a worker peaked at 986 to 1,118 MB on a
Parquet row group of 12 million rows, and at 877 to 966 MB on an Arrow batch of 204 MB.

**Cause.** The limit counted a chunk's loaded rows, and assumed that everything else was small. But a chunk that was a part of
a row group decoded whole columns and read whole column chunks, as did the profile. The copies of labels, weights and offsets
grow with a chunk's rows. An Arrow batch is read whole, but was counted at no more than a quarter of the limit.

**Fix.**

- A part of a row group of over 2^20 rows decodes its columns in batches, and keeps only its own. Profiles and the scans of a
  whole file also use batches. The page decoder leaves column chunks above 15 MiB to Arrow, and its tasks are sized by the bytes that they read.
- A chunk's rows beyond 2^18 count 96 bytes more, and a long chunk gets fewer threads.
- The two largest Arrow batches are measured from their metadata and reserved, and such files are read one at a time. If they need
  more than 5/8 of the limit and more than 160 MiB, the file is refused before a batch is read. Reading a part of a batch would take
  a memory mapping, and rewriting a mapped file ends its reader with SIGBUS.

**Tests.** `tests/readers/test_memory_limit.py`, and `test_file_with_a_batch_above_the_limit_is_refused` in `tests/nodes/worker/test_cache.py`.

**Result**, one run each on 4 shared cores: 707 MB for the row group and 575 MB for the batch. With 30 million rows and 8 threads, the
row group took 839 MB, and the batch of 510 MB was refused at 163 MB.

**Cost.** Each part of a long row group decodes the rows before it again, and there are more parts. The time was not measured.
An Arrow file that used to exceed the limit may now be refused.

**Failed attempt.** Counting the 96 bytes only beyond 2^20 rows left the peak at 811 MB.

**Later fixes** cover [cells of variable size](../readers/compressed-list-batch-exceeds-memory-limit.md) and
[several large batches](../readers/several-arrow-files-exceed-memory-limit.md).
