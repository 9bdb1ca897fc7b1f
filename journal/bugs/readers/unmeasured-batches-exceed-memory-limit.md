# Remote Arrow batches, Parquet pages and lists with nulls exceeded the memory limit (open for remote files)

**Found by** a model that reviewed the fix for [long texts and lists](compressed-list-batch-exceeds-memory-limit.md). Each case
decoded 200 to 250 MB under a limit of 100 MB, without a reservation. A model that wrote none of the code, testing other writers' files, found the
numeric pages: fastparquet writes one for each column, and 24 million rows took 1,096 MB under a limit of 400 MB.

**Cause.** Three measurements took a sample for the whole.

- A remote Arrow file was measured only above 20 MiB, and only in its two batches that are stored largest, or its first 8 messages.
- The first page of a column's largest chunk stood for all its pages, and only categorical columns were measured.
- A vector's length came from the metadata only for a local list column without nulls. Otherwise, reading the schema read a batch.

**Fix.**

- In a local file, every page header of a categorical column is read, in each of the split's chunks above 16 MiB, until 16 MiB remain.
- The pages of other columns in use count if they exceed 32 MiB, and one thread then decodes the chunk.
- A vector's length comes from the validity bitmap and the offsets of its first row that is not null, for lists and for Spark's vectors.
  Arrow decompresses them as streams. The reader still checks every row against that length. If the examined batches of a remote file have no vector,
  its batches are read.

pyarrow exposes neither page headers nor a part of a batch, so this extends the existing readers of Thrift and FlatBuffers metadata.

**Tests.** `tests/readers/test_memory_estimation.py`. The bit flips of `tests/readers/test_corruption.py` cover the new code.

**Cost.** Each Parquet footer is parsed once more for a split's first load, except those of small remote files without categories.
A remote split with a chunk of numbers above 32 MiB takes one more request of 16 KiB.
A file with one page of 80 MB for each column, under a limit of 400 MB, took 38 s and 631 MB instead of 20 s and 916 MB (one run each on busy cores).
The 24 million rows peaked at 556 MB, but had not finished a round after 120 s: each part of a row group decompresses its pages again.

**Failed attempt.** Every remote batch and categorical page was measured too, in requests of 1 MiB. Headers can only be found one after another, and
they are spread over the whole file. A model that wrote none of the code, comparing releases on S3 with 50 ms of latency, found the cost, so that was undone:

| Files | Requests before | With the attempt | Now |
|---|---|---|---|
| One LZ4 Arrow file of 310 MB, in batches of 8,192 rows | 33 | 511 | 33 |
| 400 Feather files of 43 KB | 410 | 6,148 | 410 |

`tests/readers/test_memory_check_requests.py` bounds the requests and the bytes.

**Still open**, with expected failures. A remote Arrow file is measured only above 20 MiB, in its two batches that are stored largest or its first 8
batches (2 if it replaces its dictionaries). Of a remote Parquet split, only the first page of the largest chunk is measured: for each categorical column, and above 20 MiB for all
other columns together. Checking each header while the file is read would need no request, but the load would have to start again with a larger reservation. That was not tried.
