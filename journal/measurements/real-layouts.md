# `train` and `retrain` on real layouts, against the limit, float32 files and glum

Two idle KVM guests with 32 vCPUs (AMD EPYC) ran these, with the files in the page cache and `OPENBLAS_CORETYPE` unset. The first had AVX-512, and timed the warm hour at
`6e88541a`. The second lacked it, and timed the rest at `4374aba8`. "Release" is 0.5.1 (`3af28a4e`). Times are seconds, in the order of the runs, and no run is left out.

"Spark's files" were written by Spark 4.3.0, 10 for each hour, by a job that is not in the repository. Of their columns, 40% are flags, 30% counts, 10% rates with at most
2,000 values and 20% continuous, all nullable `long` or `double`. `zstd` has Iceberg's writer settings. "Nulls" are 1% to 20% of 40 columns, with `--missing indicator`.
Hadoop's `.crc` files were removed. Without `--hours`, the benchmarks write the generator's version of these layouts.

## One worker's warm hour

`python -m benchmarks.warm_worker --file-layout LAYOUT --hours HOUR_0 HOUR_1 --python PYTHON [--s3]`: 2.5M x 400 on two cores. The float32 files are the generator's,
and the others Spark's. The commits alternated three times, with a new cluster each time: a cold hour, then one warm hour for the release and two for the new code.
Four such jobs ran at once, each on its own four vCPUs. S3 is the loopback endpoint without a rate limit. The last five rows had one cluster each.

The target is 2.5 times the limit. A ratio divides the median by the median of all of that layout's limits, which every job measured after its hours.

| Layout | Release | New | Limit (range) | Release's ratio | New ratio |
|---|---|---|---|---|---|
| float32 | 4.21, 4.24, 4.35 | 4.66, 4.08; 4.02, 4.14; 4.13, 3.93 | 2.23 (2.16 to 2.33) | 1.9 | 1.84 |
| `spark` | 7.60, 7.45, 7.59 | 5.19, 4.33; 5.20, 4.49; 5.10, 4.47 | 1.80 (1.70 to 2.07) | 4.2 | **2.66** |
| `zstd` | 11.79, 11.81, 11.65 | 6.67, 5.75; 6.32, 5.31; 6.03, 5.08 | 2.88 (2.63 to 3.01) | 4.1 | 2.05 |
| `spark-nulls` | 24.65, 22.53, 23.85 | 4.88, 5.05; 4.81, 5.15; 5.11, 4.99 | 2.00 (1.85 to 2.53) | 11.9 | **2.51** |
| `zstd-nulls` | 29.51, 28.93, 27.63 | 7.58, 6.41; 7.56, 5.85; 7.20, 6.17 | 3.01 (2.78 to 3.76) | 9.6 | 2.26 |
| `list` | 18.64, 18.57, 19.70 | 7.74, 6.83; 7.63, 6.45; 7.46, 6.82 | 5.35 (5.19 to 5.82) | 3.5 | 1.34 |
| `vector` | 40.03, 37.08, 36.42 | 7.89, 7.14; 8.15, 7.43; 8.09, 7.85 | 3.23 (3.18 to 3.57) | 11.5 | 2.44 |
| `spark`, S3 | 8.20, 8.24, 8.34 | 7.01, 5.20; 6.13, 5.18; 6.11, 5.97 | | 4.6 | **3.36** |
| `spark-nulls`, S3 | 22.83, 23.34, 21.71 | 5.75, 6.18; 6.53, 6.60; 5.65, 5.97 | | 11.4 | **3.04** |
| float32, S3 | | 6.25, 6.09 | | | **2.77** |
| `zstd`, S3 | | 7.29, 6.37 | | | 2.37 |
| `zstd-nulls`, S3 | | 8.67, 6.54 | | | **2.53** |
| `list`, S3 | | 8.29, 7.71 | | | 1.50 |
| `vector`, S3 | | 9.22, 8.05 | | | **2.67** |

The first warm hour is usually the slower one, and it is the only one that the release ran. By first hours alone, `spark` is at 2.88, and `zstd-nulls` and `vector` are at 2.51 and 2.50.
The limit includes Arrow's decompression, which is 3.9 s of the limit for `list`, so that layout's low ratio says little.

The cold hours, and the last warm hour of the first run, as release / new. Each gap is of the new code's last model, checked in one run.

| Layout | Cold, release | Cold, new | Loading round | CPU, s | Read, GB | Peak RSS, GB | Gap |
|---|---|---|---|---|---|---|---|
| float32 | 7.56, 6.68, 7.28 | 7.18, 7.31, 6.94 | 1.83 / 1.68 | 7.2 / 7.1 | 3.34 / 3.34 | 6.15 / 5.51 | 1.1e-11 |
| `spark` | 12.73, 12.22, 12.36 | 10.59, 9.60, 9.83 | 4.93 / 1.80 | 13.1 / 7.6 | 2.32 / 1.93 | 6.18 / 5.17 | 2.2e-10 |
| `zstd` | 15.61, 17.27, 15.84 | 10.20, 9.76, 9.68 | 8.98 / 2.91 | 21.2 / 10.4 | 2.15 / 1.79 | 6.18 / 5.13 | 1.6e-10 |
| `spark-nulls` | 31.74, 28.02, 25.35 | 12.02, 11.89, 11.18 | 7.30 / 2.13 | 38.5 / 8.8 | 4.40 / 1.92 | 6.19 / 5.53 | 1.0e-10 |
| `zstd-nulls` | 42.63, 34.57, 33.03 | 14.40, 12.69, 12.79 | 10.13 / 3.05 | 47.4 / 11.2 | 4.05 / 1.79 | 6.18 / 5.49 | 5.3e-11 |
| `list` | 23.34, 23.05, 23.20 | 10.83, 10.77, 10.57 | 15.82 / 4.53 | 33.2 / 12.1 | 3.93 / 3.06 | 6.17 / 3.35 | 4.1e-10 |
| `vector` | 43.34, 42.81, 39.19 | 13.33, 12.13, 12.20 | 36.07 / 4.47 | 65.8 / 12.7 | 5.11 / 3.97 | 6.20 / 5.24 | 2.7e-10 |
| `spark`, S3 | 12.57, 12.48, 12.94 | 11.64, 11.28, 11.20 | 5.09 / 2.66 | 14.2 / 9.0 | 1.93 / 1.93 | 6.23 / 5.22 | 2.2e-10 |
| `spark-nulls`, S3 | 30.23, 27.17, 24.23 | 13.55, 13.61, 13.62 | 6.25 / 2.98 | 38.5 / 10.5 | 4.03 / 1.92 | 6.44 / 5.60 | 1.0e-10 |

The other cold hours from S3 took 8.89 (float32), 11.24 (`zstd`), 14.45 (`zstd-nulls`), 11.65 (`list`) and 13.77 s (`vector`). Those five clusters had no gap check.
On `spark`, the round with the Hessian now takes 1.5 to 1.6 s, nearly as long as loading. S3 adds about 1 s to the loading round, and 2 s with float32 files.
Lists and vectors are still read in part twice: 3.06 and 3.97 GB from disk, against 2.36 and 3.39 GB from S3.

## Against float32 files of the same rows

`python -m benchmarks.file_layouts --layouts ...`: the generator's files, 2M x 400, cold, the whole command. Four jobs ran at once, each on four cores, with `TMPDIR=/dev/shm`
so that one job's writes did not delay another's `fsync`. The target is 1.5. Every gap was at most 3e-9.

| Layout | Seconds | float32, s | Ratio of the medians |
|---|---|---|---|
| `spark` | 8.42, 7.80, 7.58 | 7.88, 6.28, 5.76 | 1.24 |
| `zstd` | 8.15, 7.89, 7.36 | 5.86, 5.73, 6.16 | 1.35 |
| `spark-nulls` | 7.64, 7.44, 8.36 | 5.55, 5.90, 6.05 | 1.29 |
| `zstd-nulls` | 8.24, 8.07, 7.99 | 5.84, 6.06, 6.27 | 1.33 |
| `list` | 6.73, 7.29, 8.77 | 5.75, 5.96, 6.85 | 1.22 |
| `vector` | 7.46, 7.72, 9.29 | 5.70, 5.54, 5.41 | 1.39 |
| `small-row-groups` | 7.90, 9.61, 8.01 | 6.19, 5.87, 5.84 | 1.36 |
| `one-row-group` | 6.29, 6.96, 7.04 | 5.64, 5.58, 6.17 | 1.23 |

## Against glum

`python -m benchmarks.peers --peers glum:float32:1e-3 --hours HOUR_0 HOUR_1`: Spark's files, four cores and glum 3.4.1, whose imports are not timed. The two widths ran at
once, on separate cores. **All four targets are missed.**

| Data and start | `train`, s | `retrain`, s | glum, s | glum over `train` | Over `retrain` | Target | Gaps: `train`; `retrain`; glum |
|---|---|---|---|---|---|---|---|
| 2.5M x 400, cold | 7.13, 6.39, 6.54 | 8.27, 6.78, 7.71 | 22.69, 22.11, 21.70 | 3.4 | 2.9 | 4 | 9e-10; 3e-10; 3e-8 |
| Warm | 5.41, 4.99, 5.60 | 3.79, 3.66, 4.05 | 12.50, 12.37, 11.59 | 2.3 | 3.3 | 4 | 5e-10; 7e-11; 2e-9 |
| 2M x 100, cold | 2.69, 3.19, 2.73 | 2.84, 3.96, 2.92 | 2.89, 2.65, 2.84 | 1.0 | 1.0 | 2.5 | 2e-12; 2e-12; 2e-5 |
| Warm | 1.55, 1.74, 1.51 | 1.27, 1.17, 1.28 | 1.09, 1.08, 1.14 | 0.7 | 0.9 | 2.5 | 6e-10; 1e-11; 2e-6 |

At 100 features the accuracies differ: glum stopped after 4 iterations cold and 1 warm, far from a gap of 1e-8, and was not timed with a tighter tolerance. detnewton took 10 rounds cold.
A busy Xeon had given 3.5 to 4.4 at 400 features and 1.4 to 2.4 at 100, on other files, so those ratios did not predict the idle ones.

On that Xeon, 1.2 s of one cold `train` of 2.8 s at 100 features passed before the retrain started, mostly in imports, and 0.2 s after its end.
Loading took 0.4 s and the six other rounds 0.9 s. In a warm `retrain`, the round with the Hessian took about a third of the time at either width, because
each of two workers samples at least 500,000 rows.

## Tiny files

`python -m benchmarks.leader_real_load --workers 5 --sites 1 --relays-per-site 0 --features 20 --rows 2000000 --files 100000 --hours 1`, alone on 16 cores, took
7.76, 9.05 and 7.50 s for the cold hour, against a target of 10 s. The gaps were 3e-11. The workers had their assignments after 1.7 to 2.0 s, and the loading round took 3.7 to 4.5 s.
The files are hard links to 2,000 distinct ones.

## What float32 files lost

`detnewton train DIRECTORY --l2=1e-6` on 16 cores, with 16 files from `detnewton generate --file-layout plain --click-rate 0.02 --seed 41`. The commits alternated three times,
with two runs each time. Both took 6 rounds, with gaps of at most 4e-9 in the one run that was checked.

| Data | Release | New | Medians |
|---|---|---|---|
| 2M x 400 | 3.37, 2.55; 2.72, 2.70; 2.97, 3.15 | 3.28, 2.69; 2.71, 3.14; 3.05, 3.07 | 2.85 and 3.06, within the release's range |
| 2M x 100 | 1.37, 1.46; 1.40, 1.40; 1.55, 1.67 | 1.62, 1.67; 1.61, 1.73; 1.77, 1.70 | 1.43 and 1.69: **18% longer** |
| 100,000 x 20 | 1.30, 1.20; 1.20, 1.14; 1.28, 1.35 | 1.32, 1.33; 1.39, 1.37; 1.33, 1.61 | 1.24 and 1.35: 9% longer |

The cause was not profiled, and the commits differ in more than the readers.
