# Remote Arrow batches, Parquet pages and lists with nulls exceeded the memory limit

**Found by** a model that reviewed the fix for [long texts and lists](compressed-list-batch-exceeds-memory-limit.md). Each case
decoded 200 to 250 MB under a limit of 100 MB, without a reservation. A model that wrote none of the code, testing other writers' files, found the
numeric pages: fastparquet writes one for each column, and 24 million rows took 1,096 MB under a limit of 400 MB.

**Cause.** Three measurements took a sample for the whole.

- A remote Arrow file was measured only above 20 MiB, and only in its two batches that are stored largest, or its first 8 messages.
- The first page of a column's largest chunk stood for all its pages, and only categorical columns were measured.
- A vector's length came from the metadata only for a local list column without nulls. Otherwise, reading the schema read a batch.

**Fix.**

- Every batch of every Arrow file is measured. Only an uncompressed file's footer already identifies the largest two. Remote
  metadata is read in requests of 1 MiB, so small batches share one.
- Every page header of a categorical column is read, in each of the split's chunks above 16 MiB, until 16 MiB remain.
- The pages of other columns in use count if they exceed 32 MiB, and one thread then decodes the chunk. Of a remote chunk of numbers, only the first
  three pages are measured, because ordinary vector columns would otherwise be received twice.
- A vector's length comes from the validity bitmap and the offsets of its first row that is not null, for lists and for Spark's vectors.
  Arrow decompresses them as streams. The reader still checks every row against that length.

pyarrow exposes neither page headers nor a part of a batch, so this extends the existing readers of Thrift and FlatBuffers metadata.

**Tests.** `tests/data/test_unmeasured_memory.py`. The bit flips of `tests/data/test_corruption.py` cover the new code.

**Cost.** A remote Arrow stream or compressed file takes up to one more request for each MiB, and with batches below 1 MiB is received
twice. So is a remote categorical chunk above 16 MiB. That happens once for a split's profile and once for its loads. 1,000 small batches
took 14 requests. Each Parquet footer is parsed once more for a split's first load, which can take a request for a small remote file. Those times were not measured.
A file with one page of 80 MB for each column, under a limit of 400 MB, took 38 s and 631 MB instead of 20 s and 916 MB (one run each on busy cores).
The 24 million rows peaked at 556 MB, but had not finished a round after 120 s: each part of a row group decompresses its pages again.

**Failed attempt.** Asking a buffered file for its size seeks to its end, which took two requests for each batch.
