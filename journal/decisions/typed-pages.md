# Nulls, Zstandard and vectors in the page decoder

**Problem.** The [page decoder](parquet-decoder.md) took only Snappy columns without nulls, which pipelines rarely write. On files from
Spark 4.3, a worker's warm hour took 6 to 20 times the hardware's limit. Arrow read nulls, Zstandard and vectors. Every `long` or `double`
column was decoded to float64, even a flag, and the interpreter ran between batches of three or four columns.

## Design

- **One call loads 7 MiB of a file.** `load_columns` decodes a column and passes it to the store kernel while it is in the cache.
- **A column gets the narrowest of uint8, int16, float32 and float64** that holds its dictionary and its fill value bit for bit. If a later page or row
  group needs a wider type, the column starts again, at most three times. Widening in place would need a loop for each pair of types.
- **Pages are read in batches of 2,048 entries.** One resumable reader serves levels, codes and booleans, for numbers, lists and ids.
- **The null mask is the indicator column.** A null in a column without an indicator is accepted only in a row that `where` omits.
- **Zstandard** is libzstd from the `zstandard` package, called through a function pointer, with a static context in the thread's workspace.
  The cached machine code therefore imports no symbol. Arrow's library exports none of its own copy.
- **A vector column is transposed into a matrix,** whose pages come from the tiles' pool. The store kernel needs whole columns to choose a shift and a cell
  size, so scattering straight into tiles is not possible. The chunk is read in parts of 8 MiB, and only a page that spans two parts is copied.
- **The open splits of a file share its parsed footer,** by the hash of its bytes. The reference is weak, so no unreserved memory is kept.

## Measurements

A shared AMD EPYC with AVX-512, at a load average of about 100 on 32 cores. Differences below 20% mean little. An hour has 2.5M x 400 cells.

Each change by itself, in CPU seconds of one thread for loading an hour, scaled from one file of 250,000 rows. "Without" has all other changes, and narrow cells.

| Change | Files | Without | With |
|---|---|---|---|
| One call, with narrow values. These two were not separated | Spark's | 3.2 to 3.7 | 1.7 to 1.9 |
| Nulls and indicators | Spark's with nulls | 3.8 to 4.7 | 1.9 to 2.1 |
| Zstandard | Zstandard | 7.7 to 8.6 | 3.5 to 3.6 |
| Lists | `list<float>` | 21 to 24 | 6.7 to 7.9 |
| Sparse and dense vectors | Spark ML vectors | 26 to 36 | 4.8 to 7.5 |
| The shared footer | 750,000 rows in 375 row groups and 16 splits, on two threads, not scaled | 3.6 to 4.7 | 1.4 to 1.6 |

Labels, weights and offsets also use the decoder, because merged small files have hundreds of row groups. That gain was not measured.

A worker's warm hour on two cores, alternately with release 0.5.1 (`benchmarks/warm_worker.py`). It includes the narrow cells and the removed profile.

| Files | 0.5.1, s | Now, s | Its loading round, s |
|---|---|---|---|
| Spark's | 6.6, 7.0, 9.4 | 3.5, 3.8, 4.6 | 1.6 to 1.9 |
| With nulls | 21.4, 23.4, 23.8 | 3.6, 3.6, 3.9 | 1.5 to 1.8 |
| Zstandard | 10.9, 11.7, 15.5 | 4.2, 4.4, 5.4 | 2.4 to 2.7 |
| Zstandard with nulls | 29.9, 30.6, 32.7 | 4.0, 4.3, 4.8 | 2.0 to 2.7 |
| `list<float>` | 16.2, 27.9 | 7.5, 7.5 | 5.0 to 5.5 |
| Spark ML vectors | 29.8, 34.3 | 8.4, 9.6 | 6.0 to 7.4 |

The benchmark's limit on this machine was 1.1 to 1.2 s with Snappy, 2.2 s with Zstandard, and 3.5 to 4.3 s with lists and vectors. The Snappy layouts thus take about
3 times their limit, and miss the target of 2.5. Their three later rounds alone take 1.3 to 2.5 s. The load kernel takes 1.0 CPU seconds, and reading 0.3.

The content hashes equal those of 0.5.1 in all six layouts, also with kernels for AVX2, which were as fast within the noise.
With vectors, 8 threads and a limit of 2,800 MB, the peak RSS was 3,260 to 3,270 MB, against 3,170 to 3,180 MB with flat columns. Under 1,500 MB it was 1,760 MB.

## What did not work, or costs more

- **Fewer branches in the run reader** (a branch-free header, four groups in each step) gained about 0.05 CPU seconds an hour, and were left out.
- **Snappy:** copying 32 bytes in place of 64 took lists from 1.24 to 1.41 GB/s, and changed the others by 6% at most. With 16 bytes, vectors lost 20%.
  Loading both candidates for the next tag added under 5%.
- **One-hot features stay in NumPy.** Two categorical columns with 92 features add 0.3 CPU seconds an hour.
- **Compiling the dense kernels takes about 37 CPU seconds in place of 19.** Numba processes an inlined function's code again in each caller.
- **Vectors are read up to 1.5 times from disk.** The first guess was cut row groups, but S3 reads are 1.02 times the files. The likely cause is the
  probe before a chunk whose reservation is a large share of the memory limit.
- Gzip, LZ4, the delta encodings, decimals and row groups with deleted rows stay with Arrow.

## Corrupt files

`benchmarks/corrupt_parquet.py --seed 2` changes one byte in each trial, in 24 page layouts. Flat chunks end at an inaccessible page. Nothing crashed.

| Case | Trials | Refused | Intact values | Changed as in Arrow | Wrong |
|---|---|---|---|---|---|
| Flat chunks, at first | 576,000 | 403,143 | 115,079 | 57,774 | 4 |
| Flat chunks, after the fix | 576,000 | 403,358 | 114,872 | 57,770 | 0 |
| Vectors | 86,400 | 59,716 | 14,154 | 12,530 | 0 |
| Footers | 7,200 | 3,096 | 4,103 | 1 | 0 |

In all four, a split decoded part of a page without a checksum, and the only invalid dictionary code was in a skipped row. Those codes are now checked too.
