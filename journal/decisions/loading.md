# Loading a shard

The decision against a Parquet decoder is superseded by [parquet-decoder.md](parquet-decoder.md).

**Problem.** Loading is the largest cost of a retrain. The obvious loader (record batches, transposed to row-major) had
been measured at 0.28 GB/s. The target was 1 GB/s per core or the decoder's limit, within 1.25x the shard's memory.

Rates are GB/s of float32 cells, with a warm page cache. The machine was shared and often oversubscribed (load average
up to 170 on 32 cores), and repeats differed by 2x or more.

## Design

Arrow decodes one column chunk at a time. One kernel converts it, computes its moments, checks it and writes it into the
tiles, while it is still in the cache. Reading all columns in batches would keep a page and a dictionary for each of 400
columns in every thread; I did not build that. Tasks are ranges of columns, so one huge row group still uses all threads.
Peak memory at 2.5M x 400 is 1.07 to 1.12 times the shard.

## Attempts

| Change | Before | After | Kept |
|---|---|---|---|
| Explicit vectors with minimum and maximum fused in, instead of auto-vectorised loops and two NumPy passes (one core, from memory; one run each) | 1.5 | 3.5 to 6.4 | Yes |
| Non-temporal stores (store kernel, 125,000-row groups) | 6.2 | 7.8 | Until the kernel became a plain loop |
| The same, 1M-row groups | 4.1 | 5.2 | Likewise |
| Prefetching the store's target instead | 6.2 | 6.7 | Since then |
| Memory-mapping the Parquet file (whole load, two threads, median of 5) | 1.43 | 1.38 | No |
| Four times as many cells in each read | 1.43 | 1.46 | No |
| Four times as many cells in each task | 1.43 | 1.30 | No |
| Touching a block's pages from disjoint ranges first (seconds for 1.6 GB of new memory, two threads) | 1.9 to 3.8 s | 2.6 to 4.0 s | No |

The last was a wrong guess. Every column touches every page, so I expected threads to duplicate each other's page faults.
The extra barrier gained nothing.

## What limits it

On a quiet machine and one core, with memory that had just been freed, the loader reached 0.92 GB/s on pyarrow's default
encoding, where decoding alone reached 1.9. A profile gave about 37% to Arrow's decoders and copies, 17% to the store
kernel, 14% to zeroing pages and 10% to reading the file.

New memory can cost far more than all of that. This virtual machine returns free pages to its host, and touching them
again ran at 0.2 to 0.35 GB/s on one core, against 19 GB/s for pages freed a moment earlier. Small pages first looked
seven times faster than huge ones, but a longer run gave 0.4 to 4 GB/s on two threads against 0.5 to 0.7, probably
depending on how many small free fragments were still resident. Huge pages stay.

`benchmarks/worker_roofline.py`, 2.5M x 400, two threads, load average 40 to 140, median of 3:

| Layout | First load | Reload | Reload with the allocator keeping freed memory | Decoding alone |
|---|---|---|---|---|
| pyarrow defaults | 9.4 s | 5.7 s | 3.0 s | 1.6 s |
| Defaults, 125,000-row groups | 13.1 s | 6.4 s | not run | 2.5 s |
| Plain, snappy, 125,000-row groups | 6.2 s | 5.2 s | 2.8 s | 1.5 s |
| Plain, snappy, one row group | 6.1 s | 2.9 s | not run | 1.3 s |

Merely writing to 4 GB of new memory took 4.6 and 6.5 s in those runs. The fourth column is with `MALLOC_MMAP_MAX_=0` and
a huge `MALLOC_TRIM_THRESHOLD_`, in a separate run at a lower load, so it overstates the gain somewhat.
**The target is missed:** 0.3 to 0.7 GB/s per core under this load, and about half the decoder's rate at best.

A Parquet page decoder of our own could fuse dictionary decoding with the store; the profile suggests a gain of about
30%, which does not justify a second implementation of the format.

## Reusing memory, and reading ahead

Each block has its own memory mapping, with huge pages. The next load takes the old mappings in order and resizes them
with `mremap`, which keeps their pages. Growing one shrinks the spare ones, so two shards are never resident together.
Python refuses to resize a mapping that an array still refers to, so a live shard cannot be overwritten.

CPU seconds for 1.25M x 400 (2 GB) on two threads, three alternating runs at a load average of 150. Wall times were
mostly noise.

| Load | pyarrow defaults | Plain, snappy, 125,000-row groups | Kept |
|---|---|---|---|
| Decoding alone | 1.5, 0.9, 1.2 | 1.2, 0.8, 1.1 | |
| New memory | 5.6, 4.3, 3.2 | 3.0, 3.8, 2.5 | |
| Reused memory | 1.8, 2.2, 2.3 | 2.7, 2.5, 2.6 | Yes |
| The same, file not in the page cache | 3.5, 3.3, 3.3 | 2.9, 3.1, 2.8 | |
| Uncached, `POSIX_FADV_WILLNEED` four tasks ahead | 4.2, 4.1, 4.6 | 3.7, 4.5, 4.7 | No |
| Uncached, `sendfile` to `/dev/null` four tasks ahead | 4.1, 4.6, 3.8 | 3.0, 4.3, 4.1 | No |

I expected explicit read-ahead to help. It did not shorten the wall time either (medians 3.0 and 3.4 s against 3.0 s):
the tasks already follow the file's order, and this disk has 8 MiB of kernel read-ahead. A slow disk was not measured.

The store kernel was then a quarter of the profile. For each 4-byte cell it read an 8-byte weight, and a million weights
do not fit in L2. GB/s on one core, alternating runs, median of 9:

| Store kernel | 125,000-row groups | 1M-row groups | Kept |
|---|---|---|---|
| Plain loop, prefetching the target | 6.4 | 2.9 | Yes |
| No prefetch | 5.7 | 2.7 | No |
| Non-temporal copy from a buffer, instead of the prefetch | 6.0 | 2.3 | No |
| Equal weights passed for one tile only | 6.9 | 5.4 | Yes |

Shards with unequal weights or a holdout do not get the last gain. A worker's first load still pays for new memory.

`benchmarks/worker_roofline.py` at 2.5M x 400, pyarrow defaults, two threads, load average 20: a reload took 1.7 s
(worst of three 2.5 s), or 1.16 GB/s per core, where decoding alone took 1.0 s. The first load took 11 s, and merely
writing to as much new memory 8.1 s. **A reload meets the target; a first load on this host does not.**

## Fingerprints

A footer is not enough: two files with permuted labels have equal footers. XXH3 hashes 17 GB/s (SHA-256 1.3, CRC-32 3.0),
but reading and hashing a whole 1.5 GB file took 0.28 s, and a coordinator without a stored manifest would read 3.2 TB.
Files above 64 MiB are therefore sampled, in 2 ms.

That left a hole: after an edit of the same size, the retrain had the same id and returned the earlier model. Modification
times cannot go into the fingerprint, which must be equal for a standby's copy. They form a separate revision, which
enters the retrain id and the worker's check of its loaded shard, and costs no read.

## Manifests

For 1,000 small local files, threads made it slower: 1.0 s with one, 1.3 to 2.1 s with 4 to 16. Such files now use one
thread. Opening `ParquetReader` instead of `ParquetFile`, and skipping the schema when only the row count is needed,
brought that to 0.7 s (2.3 s with a weight column).

## One file for N workers

Arrow cannot seek within a row group or a CSV file, so the file is decoded once and written as N Arrow files. That took
0.26 s for 1M x 400 on 32 cores, and each worker then loaded its sixteenth in 0.07 s.

## Bad files

Changing one random byte in each of 12,000 copies of three small files found one gap: a corrupt Arrow dictionary raised
an index error instead of an input error. Of 49 spreadsheet-style rewrites of a CSV file, none was misread. Title rows,
whitespace-only lines, decimal commas and thousands separators are refused with an error, not guessed at.
