# `train` and `retrain` on real layouts, against float32 files and glum

Four cores of a shared Xeon at a load average of 75 to 130. Other jobs ran on those cores, so every time is an upper bound, and only the ratios of alternating
runs mean much. Each program ran three times, with the new page decoder and narrow tiles.

## Against float32 files of the same rows

`python -m benchmarks.file_layouts`: 2M x 400, cold, the whole command. The target is 1.5. Every gap was at most 3e-9.

| Layout | Seconds | float32, s | Ratio of the medians |
|---|---|---|---|
| `spark` | 5.33, 4.24, 4.62 | 4.26, 4.12, 3.84 | 1.12 |
| `spark-nulls` | 5.72, 4.80, 6.72 | 4.58, 3.64, 4.14 | 1.38 |
| `zstd-nulls` | 6.83, 6.48, 9.77 | 5.58, 4.14, 4.87 | 1.40 |
| `list` | 7.44, 6.28, 6.46 | 5.86, 4.27, 4.29 | 1.50 |
| `vector` | 8.02, 7.25, 9.14 | 4.11, 4.18, 4.59 | **1.92** |
| `small-row-groups` | 9.84, 8.21, 7.79 | 4.87, 4.30, 4.19 | **1.91** |

The last file has a footer of 18 MB, which each of its splits parsed. That was half of its loading time.

## Against glum

`python -m benchmarks.peers --peers glum:float32:1e-3`. That is the loosest of the tolerances 1e-3, 1e-4 and 1e-5, and left gaps of at most 3e-7, against
detnewton's 2e-9. glum's imports are not timed. Spark wrote the files with 400 features, and the generator those with 100.

| Data and start | `train`, s | `retrain`, s | glum, s | glum over `train` | Over `retrain` | Target |
|---|---|---|---|---|---|---|
| 2.5M x 400, cold | 8.70, 7.52, 7.48 | 6.76, 11.66, 7.67 | 32.8, 44.3, 32.5 | 4.4 | 4.3 | 4 |
| Warm | 4.10, 5.41, 5.89 | 3.62, 5.17, 4.98 | 23.5, 18.8, 18.6 | **3.5** | **3.8** | 4 |
| 2M x 100, cold | 2.66, 2.57, 2.25 | 3.28, 2.53, 2.03 | 4.44, 3.57, 2.96 | **1.4** | **1.4** | 2.5 |
| Warm | 2.23, 1.95, 1.92 | 1.73, 1.03, 1.12 | 3.08, 1.87, 2.74 | **1.4** | **2.4** | 2.5 |

What stands in the way at 100 features, in one cold `train` of 2.8 s: 1.2 s passed before the retrain started, mostly in imports, and 0.2 s after its end.
Loading took 0.4 s and the six other rounds 0.9 s. In a warm `retrain`, the round with the Hessian took about a third of the time at either width, because
each of two workers samples at least 500,000 rows.
