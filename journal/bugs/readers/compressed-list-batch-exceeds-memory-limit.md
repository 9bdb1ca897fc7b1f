# Long texts and compressed lists exceeded the memory limit

**Found by** a model that wrote none of the code, testing the memory fixes. One zstd Arrow batch with a list column took a worker
to 1,972 MB under a limit of 400 MB. Long texts did the same in Arrow and Parquet. While fixing it, a CSV file of 400 columns took
1,169 MB, and one of 2,000 columns 1,815 MB.

**Cause.** Batches, spans and caches were sized by their row counts, whatever the size of a cell.

**Fix.** Each is now measured or bounded in bytes.

- An Arrow batch is measured from the lengths that its compressed buffers state. Dictionaries count too, and so does every batch of
  a local file. The length of a list column in a large batch comes from the metadata, because reading a schema reserves nothing.
- CSV rows and small Arrow batches are merged into spans of at most a sixth of a chunk's memory. A file that compresses more than
  eightfold reserves its decompressed size, and a compressed CSV file 1,024 times its size, up to the parser's share.
- Parquet text is decoded as a dictionary if its chunk is small, or else in batches that size the next. Pages above 4 MiB
  are reserved or refused, like batches.
- Categories are factorized in parts of at most 16 MiB, and the encoder does not cache cells above 256 characters.

**Tests.** `tests/readers/test_long_texts.py`, and the last test of `tests/readers/test_memory_limit.py`.

**Result**, one run each with a limit of 400 MB and 2 threads: the list file is refused at 161 MB. Files with texts
of 10 to 250 KB or lists peaked at 771 MB or less, and both wide CSV files at 720 MB. Seven of these inputs also ran under
`prlimit --data=1100000000 --stack=2097152` with `MIMALLOC_ARENA_RESERVE=32MiB`, because that cap counts untouched mappings too.

**Cost.** Medians of four runs of `train` on 4 cores of a busy machine, before and after: 1.90 and 1.89 s for Parquet with 400
columns, 2.35 and 2.24 s for Arrow, 2.6 and 2.0 s for ten text columns, and 3.9 and 4.4 s for those in 400 small files. CSV was not
measured again after its spans grew to 14 bytes for each cell, under a large limit.
Under a limit of 400 MB, a CSV file of 2,000 columns has spans of about 1,000 rows, and loads more slowly.
A compressed Arrow file that used to exceed the limit may now be refused, even if its long column is excluded.

**Failed attempts.** Batches of 1,024 cells for all Parquet text made ordinary categories 30 to 45% slower to train on. Spans of
64 MiB under any limit made wide CSV files 6% slower, and spans of 128 MiB exceeded a small limit. Reading a chunk's size with
Arrow's accessor aborted the process on corrupt statistics, which the bit flips showed.

**A later fix** covers [remote files, later pages and lists with nulls](unmeasured-batches-exceed-memory-limit.md).
