# A generator that 800 machines can run in place

## Problem

The full-size run needs 800 shards of 2.5M x 400, each generated on its own 2-core, 8 GB machine, and every second
there is paid 800 times. The goal was 10 s a shard: 1e9 values, so 20 ns of one core for each. The values must also be
identical on every machine, so that a standby's copy and an independent check see the same rows.

## Correlation

The obvious construction multiplies normal noise by a dense mixing matrix. That is 8e11 operations a shard, about 6 core
seconds at the BLAS rate (a projection), and its rounding depends on the BLAS kernel. A margin that differs by 1e-7 flips
some of 2e9 labels. So it was not built.

Instead a row is a Markov chain: each column is a multiple of the previous one plus noise, with noise deviations spread
over a logarithmic range, and the chain restarts every 10 columns. One numba loop hashes a counter, advances the chain,
applies the column's kind, scale and shift, and adds to the margin. It uses integer arithmetic and plain float32
operations only: normal noise is the sum of four 16-bit integers, and the log-normal is (1 + z/8)^8. A test compiles it
for a generic CPU and compares the bytes. It makes 1e9 values in 1.1 to 1.3 s on one core.

With a smallest deviation of 0.045, the condition number was 2,900 at 100 features and 7,200 at 400, so it became 0.03.

The cost is realism: the shuffled covariance is block diagonal and the normal noise is bounded at 3.5 deviations. Newton
steps do not exploit either, but a block-diagonal or sparse Hessian approximation would look better here than it is. With
10 features there is one group only, and the condition number is far lower (79 before the change).

Not expected: site shifts lower the condition number of the pooled data (217 against 2,905 at 100 features), because
they add variance along the thin directions. Each shard by itself stays ill-conditioned.

## Drift and calibration

A linear drift would make the margins explode over a simulated month. The coefficients rotate in a fixed plane instead.
The gap of the previous hour's true model measured 0.9e-3 to 1.4e-3 across 5 layouts and 3 feature counts.

The intercept and the coefficient scale come from a pilot sample. With 40 shards of 256 rows, the skewed layout with
Zipf sizes missed a click rate of 0.05% by 21%: a few shards hold most of the clicks, and 40 draws represent their sizes
badly. 160 draws of 128 rows passed the same test.

## Writing

Writing is the larger cost. Encoder time for a whole shard into a null sink, each change by itself from the first row,
extrapolated from 10 row groups:

| Parquet options | Seconds | GB |
|---|---|---|
| No dictionary, no statistics, no compression | 2.8 | 4.00 |
| Write batches of 65,536 values | 2.3 | 4.00 |
| Statistics | 4.0 | 4.00 |
| Dictionaries for the binary columns | 4.5 | 3.21 |
| Dictionaries for all columns (pyarrow's default) | 40.8 | 4.68 |
| Snappy | 2.1 | 3.24 |

Snappy skips the incompressible columns and shrinks the binary ones at no cost. It is also what users' files have, so
load benchmarks on generated files are not flattered by its absence.

Whole command on 2 cores, into the page cache of a machine that was running other jobs, three runs each:

| Change | Seconds |
|---|---|
| Snappy; the next row group is generated while one is written | 8.7, 8.2, 8.6 |
| A 1 MiB write buffer | 6.4, 6.9, 10.5 |
| Append mode | 5.7, 6.5, 5.2 |

The first runs of all took 16 to 22 s, with 10 to 15 s in the kernel. I blamed only the virtual machine's first touch of
fresh pages, and did not look further until a plain write of the same bytes took 0.9 s. The writer issued small
unaligned writes: the buffer alone cut system time from 1.7-2.9 s to 1.0 s. The writer also truncated the temporary file,
which makes ext4 flush it at close. Peak memory is 440 MiB. On a machine whose page cache cannot hold the 3.3 GB, the
disk's write rate is the limit.

## The layouts of real pipelines

No pipeline writes float32 columns without dictionaries, and a warm hour of Spark's files took two to seven times as long. `--layout` already named the
distribution over shards, so the option is `--file-layout`.

| Option | Verdict |
|---|---|
| Write with Spark | Kept only as the reference. It needs Java on every machine |
| pyarrow's defaults | Not built. It writes 1 MB of dictionary pages for a continuous column before it falls back, whereas Spark judges by the first page and writes none |
| pyarrow with Spark's options, and the kernel's new kinds of column | Chosen. 2.5M x 400 with nulls takes 9.1 s and 17 CPU seconds on 2 cores |

The kernel stays in float32. A continuous column is widened by a factor near 1, so that it has the incompressible low bytes of a real double.

Release 0.5.1 on 2.5M x 400, one worker on 2 cores of a shared machine. Spark 4.3 wrote the reference, with other random columns of the same kinds.
The times are those of the loading round of two warm retrains, and with nulls of the whole retrains.

| Layout | Generated, GB | Spark's, GB | Generated, s | Spark's, s |
|---|---|---|---|---|
| `spark` | 1.9 | 1.9 | 3.1, 3.4 | 4.2, 4.0 |
| `spark-nulls` | 1.9 | 1.9 | 15.0, 15.9 | 16.2, 16.2 |
| `zstd` | 1.7 | 1.7 | 7.5, 7.5 | 7.5, 8.5 |
| `list` | 2.2 | 2.2 | 14.8, 15.1 | 15.3, 13.4 |
| `vector` | 3.2 | 3.2 | 27.2, 27.3 | 22.2, and 38.8 under load |

The generated `spark` files were about 20% cheaper in this one comparison. Their pages also decompressed faster, in 0.13 s against 0.23 s for the hour.
