# The cost of the bug fixes after release 0.5.0

At `89226d0f`, the newest commit that was measured, the median of `train` is 1% longer than the release's, and those of the warm hours 5 and 6% longer.
At `89a0502c`, the median of `train` equals the release's, and that of the second warm hour is 21% longer, on a disturbed host.
At `be7da85e`, no job's median was more than 3% slower than in the release, whose runs a busier host had disturbed more.
At `b8a1888d`, the median of `train` was 12% slower than in the release, within the range of the release's runs. The other jobs were 2 to 4% slower.
At `40aaa414`, no job's median was more than 5% slower than in the release. An earlier series on a contended host
had medians up to 22% slower, which two later series did not repeat. Three runs on these hosts cannot resolve a cost of a few percent.

Each earlier series ran on a new KVM guest with 32 vCPUs (AMD EPYC, family 25, model 1) and 128 GB, which ran nothing else. The release, `3fc2f09b`, and the newer commit
alternated three times, the release first, with the same files in the page cache. All runs are listed in order, in seconds.

```sh
make setup   # in each checkout; then, in each in turn:
PATH=$PWD/.tools/bin:$PATH PYTHONPATH=. .venv/bin/python -P NEWER_CHECKOUT/benchmarks/common_jobs.py --directory /var/tmp/common-jobs
```

`train` and each hour have 2M x 400 in 16 files, and are timed as the whole command and from submission to publication. The pools have 3 replicas.
Their independent gaps were at most 2e-10. `train --ids` has 1M rows, 13 numeric and 26 id columns, and 606,591 ids. Its gap was not checked,
but all 24 runs took 17 rounds to an objective of 0.0531005519.

## The newest commit, `89226d0f`

This series had the options `--workers 8 --repeats 1`, and one untimed pair came first. The vCPUs waited for at most 1.3 s in each run. Both warm hours were slower in all three pairs.

| Job | Release | `89226d0f` | Medians | Ratio |
|---|---|---|---|---|
| `train` | 3.32; 3.44; 3.29 | 3.61; 3.36; 3.31 | 3.32, 3.36 | 1.01 |
| `train --workers 1` | 6.21; 5.91; 6.09 | 6.56; 5.98; 6.09 | 6.09, 6.09 | 1.00 |
| `train --ids` | 7.76; 7.63; 7.23 | 7.93; 7.58; 7.42 | 7.63, 7.58 | 0.99 |
| `train --ids --workers 1` | 7.86; 7.47; 7.32 | 8.01; 8.05; 7.55 | 7.47, 8.01 | 1.07 |
| A pool of 8, the cold hour | 2.23; 2.12; 2.14 | 2.20; 2.32; 2.22 | 2.14, 2.22 | 1.04 |
| A pool of 8, the warm hour 1 | 1.30; 1.26; 1.32 | 1.38; 1.38; 1.37 | 1.30, 1.38 | 1.06 |
| A pool of 8, the warm hour 2 | 1.33; 1.30; 1.28 | 1.39; 1.34; 1.36 | 1.30, 1.36 | 1.05 |

## At `89a0502c`

This series had the options `--workers 8 --repeats 1`, and one untimed pair came first. The vCPUs waited for 21, 13 and 1 s in all during the release's runs, and 19, 10 and 30 s during the others.
The second warm hour was slower in all three pairs, and the first in two. The cause was not traced; each publication now needs a listing and a check of the markers after its last round.

| Job | Release | `89a0502c` | Medians | Ratio |
|---|---|---|---|---|
| `train` | 3.83; 4.04; 3.68 | 3.91; 3.79; 3.13 | 3.83, 3.79 | 0.99 |
| `train --workers 1` | 7.12; 7.32; 5.61 | 7.51; 7.44; 5.67 | 7.12, 7.44 | 1.04 |
| `train --ids` | 8.84; 8.91; 6.94 | 8.86; 9.09; 7.26 | 8.84, 8.86 | 1.00 |
| `train --ids --workers 1` | 9.14; 9.02; 6.83 | 10.18; 9.43; 7.58 | 9.02, 9.43 | 1.05 |
| A pool of 8, the cold hour | 2.67; 2.47; 2.10 | 2.65; 2.56; 2.29 | 2.47, 2.56 | 1.04 |
| A pool of 8, the warm hour 1 | 1.50; 1.54; 1.23 | 1.54; 1.47; 1.46 | 1.50, 1.47 | 0.98 |
| A pool of 8, the warm hour 2 | 1.47; 1.41; 1.20 | 1.70; 1.53; 2.31 | 1.41, 1.70 | 1.21 |

## At `be7da85e`

One untimed pair came first. The vCPUs waited for 7, 12 and 21 s in all during the release's runs, and 1 to 2 s during the others, which favours the newer commit.

| Job | Release | `be7da85e` | Medians | Ratio |
|---|---|---|---|---|
| `train`, the second of two runs | 3.64; 3.34; 3.58 | 3.51; 3.34; 3.49 | 3.58, 3.49 | 0.97 |
| `train --workers 1`, likewise | 6.44; 5.85; 7.40 | 6.41; 6.15; 6.23 | 6.44, 6.23 | 0.97 |
| `train --ids` | 9.74; 7.58; 9.50 | 7.68; 7.67; 8.02 | 9.50, 7.68 | 0.81 |
| A pool of 8, the cold hour | 2.32; 2.67; 2.58 | 2.32; 2.44; 2.39 | 2.58, 2.39 | 0.93 |
| A pool of 8, the warm hour 2 | 1.41; 1.51; 1.48 | 1.41; 1.54; 1.40 | 1.48, 1.41 | 0.95 |
| A pool of 1, the cold hour | 9.71; 10.73; 10.78 | 9.38; 10.48; 9.90 | 10.73, 9.90 | 0.92 |
| A pool of 1, the warm hour 2 | 5.98; 5.45; 6.29 | 5.91; 6.31; 6.13 | 5.98, 6.13 | 1.03 |

## At `b8a1888d`

The same program ran on an idle machine with 32 cores, alternating with the release three times. The results' gaps are not recorded here.

| Job | Release | `b8a1888d` | Medians | Ratio |
|---|---|---|---|---|
| `train`, the second of two runs | 3.71; 3.17; 3.08 | 3.54; 3.53; 3.57 | 3.17, 3.54 | 1.12 |
| `train --ids` | 7.85; 8.39; 7.86 | 7.88; 8.14; 8.63 | 7.86, 8.14 | 1.04 |
| A pool of 8, the cold hour | 2.28; 2.30; 2.39 | 2.27; 2.34; 2.51 | 2.30, 2.34 | 1.02 |
| A pool of 8, the warm hour 2 | 1.27; 1.32; 1.53 | 1.34; 1.37; 1.45 | 1.32, 1.37 | 1.04 |

## At `40aaa414`

This series had the options `--workers 8 --repeats 1`. Other guests of the host disturbed the first pair, whose vCPUs waited for 77 and 42 s in all.
In the other runs they waited for about 2 s or less.

| Job | Release | `40aaa414` | Medians | Ratio |
|---|---|---|---|---|
| `train` | 5.78; 2.92; 2.56 | 3.84; 2.65; 2.62 | 2.92, 2.65 | 0.91 |
| `train --workers 1` | 5.94; 5.53; 5.53 | 7.35; 5.26; 5.51 | 5.53, 5.51 | 1.00 |
| `train --ids` | 7.76; 6.89; 6.78 | 8.88; 6.51; 6.71 | 6.89, 6.71 | 0.97 |
| `train --ids --workers 1` | 7.66; 6.92; 6.90 | 8.19; 6.69; 7.27 | 6.92, 7.27 | 1.05 |
| A pool of 8, the cold hour | 3.23; 2.10; 2.21 | 3.84; 2.16; 2.28 | 2.21, 2.28 | 1.03 |
| A pool of 8, two warm hours | 1.81, 1.78; 1.27, 1.23; 1.40, 1.22 | 1.44, 1.56; 1.29, 1.32; 1.38, 1.32 | 1.33, 1.35 | 1.01 |

## All jobs, at `1c34e69c`

Other guests of the host took processor time. The vCPUs waited for 1, 48 and 1 s in all during the release's runs, and 41, 11 and 1 s during the others.
Only the third pair was quiet on both sides.

| Job | Release | `1c34e69c` | Medians | Ratio | Ratio in the third pair |
|---|---|---|---|---|---|
| `train`, twice in each run | 3.59, 2.76; 3.58, 3.59; 2.88, 2.92 | 3.69, 3.33; 3.06, 3.17; 2.74, 2.79 | 3.25, 3.12 | 0.96 | 0.95 |
| `train --workers 1`, likewise | 5.16, 5.14; 7.21, 6.80; 5.79, 5.19 | 6.50, 6.30; 7.02, 7.41; 5.36, 5.29 | 5.49, 6.40 | 1.17 | 0.97 |
| `train --ids` | 7.18; 8.21; 6.18 | 7.74; 8.63; 7.22 | 7.18, 7.74 | 1.08 | 1.17 |
| `train --ids --workers 1` | 6.88; 8.24; 6.41 | 7.40; 8.95; 6.98 | 6.88, 7.40 | 1.08 | 1.09 |
| A pool of 8, the cold hour | 3.27; 2.80; 1.98 | 2.51; 2.79; 2.33 | 2.80, 2.51 | 0.90 | 1.18 |
| A pool of 8, two warm hours | 1.35, 1.25; 1.68, 1.65; 1.21, 1.28 | 1.49, 2.07; 1.52, 1.58; 1.33, 1.31 | 1.31, 1.50 | 1.14 | 1.06 |
| A pool of 1 with 32 threads, the cold hour | 9.29; 10.39; 8.04 | 12.27; 10.07; 8.70 | 9.29, 10.07 | 1.08 | 1.08 |
| A pool of 1, two warm hours | 6.03, 5.54; 5.73, 5.24; 4.82, 4.90 | 8.42, 8.57; 6.46, 6.64; 5.32, 5.52 | 5.39, 6.55 | 1.22 | 1.12 |

## One worker with 32 threads, at `936306c3`

Workers now call `mallopt(M_ARENA_MAX, 1)`, which could make threads contend for the heap. This series ran only `measure_retrains(directory, [1])` of the same
program, and also with the call of `limit_heap_arenas` deleted from `nodes/worker/process.py`. The vCPUs waited for less than 0.4 s in each run.

| Version | The cold hour | Median | Two warm hours | Median |
|---|---|---|---|---|
| Release | 8.88; 8.99; 9.26 | 8.99 | 5.35, 5.27; 5.21, 5.41; 5.36, 5.51 | 5.36 |
| `936306c3` | 8.51; 9.13; 8.81 | 8.81 | 5.48, 5.26; 5.25, 5.65; 5.50, 5.55 | 5.49 |
| The same without `mallopt` | 8.91; 8.64; 9.33 | 8.91 | 5.20, 5.59; 5.29, 5.45; 5.56, 5.52 | 5.48 |

The call has no measurable cost here. The slowdown of this pool in the first series did not recur, so it is inferred to have been the host's.

## 1,000 workers, at `936306c3`

`python -m benchmarks.consecutive_hours --workers 1000 --hours 2 --seed 1` ran once, with 100 features, and not on the release. The cold hour took 9.11 s, and the
warm ones 3.64 and 3.73 s. Each model had all rows, and the independent gaps were 2e-11, 4e-12 and 5e-12. The logs had 136 rejected messages, and 8 cases
of a relay that disconnected its 250 workers because it did not reach the leader. Their times and causes were not examined.
