# Figures of earlier releases and commits

[The manual](../../docs/performance.md) has only figures of release 0.5.0. These are the ones that it had before, in their wording of the time.
Unless they name a later commit, they precede release 0.4.0 (`f22f192`), whose additional checks cost time.
"Idle" is a KVM guest with 32 vCPUs (AMD EPYC, AVX2), and "busy" is a shared one.

## Targets

The 24-hour window is from 800 machines at `74d3306`, which precedes release 0.3.0.

| Measure | Target | Measured | Met |
|---|---|---|---|
| 2 billion rows as a 24-hour window with one new hour | 4 s | 5.0 to 5.3 s; 3.2 s on 24 machines | **no** |
| One slow, cut-off or killed machine | 1.5x the time | 1.13x to 1.32x | yes |
| The workers with unusual data are slow | 1.5x the time | 1.38x to 1.85x | **no** |
| Every disk at 250 MiB/s | reading + 4 s | reading + 3.6 s | yes |
| `train` against glum, 2M x 400 and 2M x 100 | 6x and 3x | 5.0x and 2.6x | **no** |
| `train`, 500,000 x 2,000 | 12 s | 16.6 s | **no** |
| `train` on dictionary, float64 and single-file layouts | 1.5x the time | 1.01x, 1.40x and 1.03x | yes |
| The delay between rounds, at 1,000 and 4,000 workers | 150 and 400 ms | 128 and 309 ms; up to 240 and 830 ms in earlier runs | last run |
| From the POST to loading, 800 workers on shared storage: 20,000 files; a window | 0.7 s | 0.80 s; 0.74 s | **no** |
| The leader's longest stall with 4,000 workers and 500,000 files | 200 ms | 574 ms | **no** |
| The slowest of 100 hours on 1,000 workers, with faults | 2x the median | 3.2x | **no** |
| A full-size worker's computation after loading | 2.2 s | 1.65 s | yes |
| Rounds | [below](#rounds) | Within the limits on five unseen seeds; other regional seeds took 8 cold rounds, against 7 | not on every seed |
| Difficult data: no wrong `converged` | 0 | 0 in 2,006 retrains; 1 in another 229 with `l1`, by a scoring error of 3e-8 | **no** |
| Difficult data: converges whenever plain Newton does | always | 2.3% end unconverged, and 4.1% have an optimum that float64 cannot score | **no** |

## The cost of the checks

Four hours of `detnewton generate --shards 8 --rows-per-shard 250000 --features 400 --hour H` on the idle machine. The two commits ran
alternately, three times after a warm-up. Times are seconds for the whole command, in the order of the runs, and the gap was not recomputed.

| Command | 0.4.0 (`f22f192`) | `144d1bd` |
|---|---|---|
| `train` | 2.68, 2.57, 2.43 | 2.77, 2.67, 2.79 |
| `train --l1 1e-4` | 3.11, 2.90, 2.82 | 3.14, 2.94, 3.04 |
| `train --missing indicator` | 2.96, 3.09, 2.77 | 3.82, 3.49, 3.70 |
| `retrain --wait` on `cluster up --workers 8`, the cold hour | 2.35, 2.35, 2.21 | 2.25, 2.15, 2.21 |
| The same, the third warm hour | 1.50, 1.57, 1.44 | 1.50, 1.45, 1.48 |

Later changes [shortened id rounds and the profile of `--missing indicator`](../decisions/id-gil-handoffs.md). These runs alternated on 16 cores of
a shared Xeon with a load average below 5. The dense data is 2M x 400 in 16 files, and the id data is that of `benchmarks.id_peers`. No peer was timed again.

| Command | `f22f192` | `cbdbf21` | `89b8bff` |
|---|---|---|---|
| `train --ids`, 4M rows and 4.7M ids | | 8.59, 7.95, 8.58 | 6.09, 6.31, 6.63 |
| `train` | 1.95, 1.90, 1.86 | 1.97, 1.89, 1.91 | 1.99, 1.95, 1.87 |
| `train --missing indicator` | 2.25, 2.28, 2.21 | 2.99, 2.91, 2.97 | 2.63, 2.64, 2.42 |

In an earlier comparison on a faster host, the checks of 0.4.0 (`1a42198`) took the third warm hour from 1.29, 1.36 and 1.30 s on 0.3.0 to 1.68, 1.68 and 1.48 s.
With `python -m benchmarks.consecutive_hours --workers 1000 --hours 6 --seed 1`, the median warm hour took 2.52, 2.17 and 2.32 s on 0.3.0, and 3.00, 3.01 and
3.05 s on `26d3fac`, whose largest gap was 1.4e-11.

These workers read shared storage. The [journal](../decisions/copies.md) has the cost of verifying copies on their own disks.

## Real machines

[`benchmarks/deployment`](../../benchmarks/deployment/README.md) ran workers with 2 vCPUs, 8 GB and 2.5M x 400 regional rows each,
in sites 80 to 200 ms apart, with TLS and default settings. Every file was on two machines, and not in the page cache. Processors
differed by up to a factor of 2. A time runs from the POST until a client has read the model. Coverage was 1 unless noted.

The following runs precede release 0.3.0.

| 200 workers in 4 sites, 5 replicas; commit `de277a0`, seed 19 | Seconds |
|---|---|
| Warm; these three gaps were not checked independently | 7.1, 7.2, 7.0 |
| 2% of the replies delayed by 60 s | 7.7, 7.7, 8.2 |
| 2% of the connections stalled | 7.1, 7.2, 7.3 |
| One relay frozen | 6.8, 7.5, 7.6 |
| One site gets one request 2 s late | 8.7, 8.7, 9.1 |
| Six adjacent machines frozen for 70 s; coverage 0.996 to 0.998 | 11.9, 12.8, 12.9; the complete model at 74.3 to 74.9 |

| 24 workers in 3 sites, 3 replicas; commits `105029d` to `f7db905` | Seconds |
|---|---|
| Warm | 5.8, 5.9, 5.8, 5.9 |
| One worker with a twentieth of its CPU | 7.2, 7.7, 7.1 |
| One worker cut off during its load | 6.7, 6.7, 6.8 |
| One worker killed in the last round | 6.6, 6.8, 6.8 |
| Two workers with unusual data | 5.5, 5.5, 5.3 |
| The same, with one disk at 55 MiB/s | 6.7, 7.0, 6.4 |
| The same, with those two 20 times slower | 8.7, 7.6, 10.2 |
| Every disk at 250 MiB/s, which is 12.5 s of reading | 16.0, 16.1, 15.8 |
| A 24-hour window with one new hour, of which no worker read over 1.24 shares | 3.2, 3.2, 3.1 |

The journal has the older runs [on 800 machines](eight-hundred-machines.md), with the projection for 80, and
[on fewer](scheduler-on-real-machines.md).
Release 0.1.0 took 19.7 s warm and 45.5 s cold on [800 such machines](full-scale-run.md).

## One machine

```sh
taskset -c 0-15 python -m benchmarks.peers --peer-python PEER_PYTHON --seed 7 --features 400   # and 100
taskset -c 0-15 python -m benchmarks.peers --peer-python PEER_PYTHON --seed 7 --features 2000 --rows 500000 --peers
taskset -c 0-15 python -m benchmarks.file_layouts
```

Idle, at commit `3fa64be`, alternating, with each version installed by `pip`. All read the same 16 Parquet files and start cold,
with `l2 = 1e-6`. detnewton's time is the whole command, and a peer's is load + fit. glum was the fastest of
[four tuned libraries](peer-comparison.md). Each cell has the median and the range of 3 to 9 runs. At 2,000 features,
the older releases' gaps were not checked independently.

| Seconds | 2M x 100 | 2M x 400 | 500,000 x 2,000 |
|---|---|---|---|
| detnewton | 1.30 (1.20 to 1.37) | 2.46 (2.37 to 2.73) | 16.6 (14.9 to 17.2) |
| Release 0.2.0 | 1.55 (1.54 to 1.55) | 3.02 (2.80 to 3.31) | 23.5 (21.4 to 27.0) |
| Release 0.1.0 | 1.47 (1.45 to 1.55) | 3.91 (3.52 to 4.11) | 22.1 (18.8 to 22.6) |
| The [baseline](baseline.md) | 2.18 (2.02 to 2.26) | 5.76 (5.14 to 6.36) | |
| glum, float32 | 3.34 (2.85 to 3.58) | 12.4 (11.7 to 13.0) | |
| scikit-learn, float32 | 5.56 (4.95 to 5.56) | 16.5 (16.2 to 24.0) | |

| Layout of 2M x 400 | Generated | Dictionary encoding | float64 | One file |
|---|---|---|---|---|
| Seconds | 2.34 (2.18 to 2.42) | 2.37 (2.07 to 2.44) | 3.28 (2.95 to 3.58) | 2.42 (2.19 to 2.70) |

The first run after `pip install .` took 1.27 s at 2M x 100. A first run that has to
[compile the kernels](../../docs/deployment.md#kernel-cache) took 9.2 s on 8 busy cores. In a virtual machine that has returned its free memory to the
host, 2M x 400 takes about 0.7 s longer. The journal has [the timeline of a run](train-roofline.md).

`python -m benchmarks.leader_scale --worker-processes 24` gave the leader's figures among the targets, with simulated workers, in
one idle run each at commit `b882901`. The delays are for 20,000 files. With 500,000 they are 0.5 to 2.3 s, and a retrain takes
76 s ([details](../decisions/leader-scale.md)).

In `python -m benchmarks.consecutive_hours`, 1,000 real workers took a median of 2.7 s for an hour. The slowest took 4.2 s with a
faulty worker, 4.6 s with no fault, and 8.6 s with a slow leader ([details](consecutive-hours.md)).

`python -m benchmarks.warm_worker` measures one worker with 2.5M x 400 and 2 threads. In one idle run at commit `3d05559`, the
loading round of a warm retrain took 2.3 s, and the rest 1.65 s.

A worker's peak memory is its limit plus up to about 400 MB (450 MB for CSV), with up to eight threads. Three
full-size workers on one machine peaked 124 to 185 MB above their limit in 16 hours with speculative tasks and streaming. Streaming from a disk of
250 MiB/s takes 0.9 times the reading time in each round.

These cases ran on 6 to 9 cores of a busy machine, at least three times each.

| Case | Command (`python -m benchmarks.`) | Result |
|---|---|---|
| 2 GB at 5 times the memory limit | `pool_capacity --cases stream` | A round takes 1.16, 1.19 and 1.06 times a plain read from the disk; the peak is 160 MB above the limit |
| A warm 12M x 100 with 3, then 2, then 4 workers of one core | `pool_capacity --cases resize` | 2.1 to 2.5 s, 3.0 to 3.7 s, and 1.8 to 2.0 s in each fourth hour; 3.3 to 4.5 s with the kill |
| Zipf-sized files on 6 workers | `pool_capacity --cases zipf` | The busiest holds 1.03 to 1.09 times the mean, and reads 1.09 to 1.50 times |
| A warm retrain of 80 and of 20,000 files | `file_count_growth` | etcd gets 4.6 and 8.5 KB, of which 3.2 are the idle rate; round 2 takes 20 and 21 KB, and round 1 takes 18 and 150 KB; naming the files takes 57 bytes each |

`python -m benchmarks.object_store` runs two new workers on MinIO, behind 30 ms and 90 MB/s for each connection. The ratio is
round 1's duration over the larger of that from a local disk and the link's. Its target is 1.3, which 6 of these 24 busy runs met.

| Files | Ratio | Most requests for a file (target) | Of the needed bytes |
|---|---|---|---|
| 8 x 160 MB | 1.37, 1.17, 1.41 | 6 (6) | 1.00 |
| The same with row groups of 4 MB | 1.25, 1.78, 1.31 | 7 (7) | 1.00 |
| 4 x 320 MB, one row group each | 0.92, 1.39, 1.62 | 12 (12) | 1.00 |
| 1 x 801 MB | 1.48, 1.37, 0.95 | 23 (27) | 1.00 |
| 200 x 4 MB | 1.76, 1.63, 1.61 | 3 (2) | 1.00 |
| 2,000 x 40 KB | 1.40, 1.32, 1.44 | 3 (2) | 1.00 |
| 10 adjacent columns of 350 | 1.02, 1.06, 1.64 | 5 (6) | 1.07 |
| 10 scattered columns of 350 | 2.08, 2.60, 1.66 | 32 (6) | 1.07 |

A small file takes a third request only if it is one of the three whose schema the leader reads. Fewer requests for scattered
columns would transfer 30 times the bytes. A retrain of 300 files takes 2 listings with 1, 4 or 16 workers. With 5% of the requests
failing with 503, three series of 20 retrains lost no row ([details](../decisions/object-store-cpu-time.md)).

## Other models and interfaces

Busy, on 4 cores.

| Case | Command (`python -m benchmarks.`) | Result |
|---|---|---|
| Spark MLlib's defaults on its own vector column, 1M x 100, with and without l1 | `elastic_net spark` | 7.5 to 8.6 s (once 17) against 35 to 41 s, and a lower objective |
| Elastic net against glum, 14 cases | `elastic_net glum` | The same zeros, at most 8.5e-10 above its objective, in no more rounds than l2 alone |
| A sweep of eight penalties, 2M x 100 | `penalty_sweep` | 3.0 to 3.7 times the warm retrain of a new hour, and 1.6 to 2.3 times `train` |
| The default model during a sweep or another model's retrain | `penalty_sweep` | 0.9 to 1.7 s, against 0.9 to 1.2 s alone; its wait outside its own rounds is unchanged |
| A grid search of 31 fits, 1,600 x 30 | `estimator` | 0.9 to 1.1 s; scikit-learn takes 0.2 s |

Whole commands on one file, on 8 busy cores, in seconds: the worst of three runs with 3,000 rows / with 1.5M rows.
These gaps were not checked independently.

| Input | `train` | `evaluate` | `predict` |
|---|---|---|---|
| Parquet, 60 float64 columns; `sweep` takes 2.0 / 3.3 | 1.1 / 2.7 | 0.4 / 1.1 | 0.4 / 0.7 |
| The same with 5% nulls | 1.2 / 5.4 | 0.5 / 1.4 | 0.5 / 0.9 |
| The same as one vector column | 1.2 / 3.8 | 0.6 / 3.9 | 0.6 / 3.7 |
| The same as CSV | 1.3 / 7.3 | 0.6 / 4.5 | 0.5 / 5.0 |
| Parquet, 10 numeric and 5 categorical columns, up to 704 features | 1.5 / 12.3 | 0.4 / 1.3 | 0.4 / 1.0 |

## Rounds

```sh
OPENBLAS_NUM_THREADS=1 python -m benchmarks.rounds large small regional-100 regional-400 skewed time-ordered
```

This runs the optimizer in memory on five seeds that were not tuned on: one cold and 24 warm hours each. Counts include the
loading round and the final check. The warm figures are from commit `0004230`, and the cold ones from `9f4ac1b`.

| Data | Warm: median, worst (limit) | Cold: worst (limit) | Pooled when warm | Lowest warm exponent |
|---|---|---|---|---|
| 20 shuffled shards of 50,000 x 100 | 4, 4 (5) | 7 (7) | 0 | 1 |
| 1,000 shuffled shards of 1,500 x 100 | 5, 6 (7) | 9 (11) | 0 | 0.32 |
| 4 regional sites, 32 shards of 50,000 x 100 | 4, 4 (5) | 7 (7) | 0 | 1 |
| 4 regional sites, 8 shards of 250,000 x 400 | 4, 4 (5) | 7 (7) | 0 | 1 |
| 40 skewed or time-ordered shards of 40,000 x 100 | 3, 4 (4) | 7 (7) | 1 | |

Other regional seeds have taken 8 cold rounds. On small shards, a third of the later steps come from the reference alone.

With `--curvature` or `--release`, and 4 warm hours, the worst warm / cold rounds are:

| Method | Large shuffled | Small shuffled | Regional, 100 features |
|---|---|---|---|
| `auto`, as above | 4 / 7 | 6 / 9 | 4 / 7 |
| `mean`: no determinants, and no pooling | 5 / 7 | 7 / 10 | 5 / 9 |
| `reference-bfgs`: pools when cold | 4 / 6 | 4 / 6 | 4 / 7 |
| `pooled` | 3 / 6 | 3 / 6 | 3 / 7 |
| Release 0.1.0 | 5 / 7 | 7 / 11 | 7 / 7 |

With `800-shuffled 800-regional --absent-share 0.02 --warm-hours 11`, a random 2% of 800 workers miss each round. None of the
120 retrains waited for them; 117 took at most 2 extra rounds, and the others 3.

## Difficult data

`python -m benchmarks.differential --first-seed 200000 --count 405` compares the optimizer with plain damped Newton in extended
precision, and scores each model in float64. The problems have outliers, sentinels, near-duplicates, sums of timestamps, extreme
weights and drift, and each runs with and without absent shards.

| Of 1,722 retrains | Count |
|---|---|
| Wrongly `converged`, or a rise of the objective | 0 |
| Unconverged, with an optimum that [float64 cannot score](../../docs/method.md#limits) | 70 |
| Otherwise unconverged where the plain solver converges: most have a sentinel | 40 |
| Without absences, more than 3 rounds over the plain solver's evaluations, and over the limits above | 35 |

With `--l1 1e-3 --first-seed 300000 --count 135`, none of 284 retrains was wrongly `converged`, and 19 ended unconverged.
Both runs still accepted sums of integers beyond 2^53, which now end unconverged, and had no [scoring round](../../docs/method.md#rounding).
With it, 16 of 417 retrains end unconverged (`--first-seed 700000 --count 200 --schedule none`), and 25 of 332 with `l1`
(`--l1 1e-3 --first-seed 800000 --count 150`). None is wrongly `converged`.

## The release gate

`python -m benchmarks.gate_errors --first-seed 9000 --settings 40` compares each model with the one in service by its true log-loss. No rule
was tuned on these seeds. The settings have 4 to 400 numeric features, click rates of 0.1% to 30% and a window of 1, with and without sampling,
weights and a holdout. Each runs 168 hours of traffic without drift, whose volume swings threefold in a day. Each also judges 12 hours with
2 to 1,000 times fewer rows than the model in service, which has up to 3 million. A cell counts the published models, of all whose loss changed by that much.

| Traffic | Settings | Up to +1% | +1 to 5% | Over 5% |
|---|---|---|---|---|
| A week, with a mean of 10 or more clicks an hour for each feature | 24 | 3,977 of 3,977 | 30 of 30 | **1 of 1** |
| A week, with 3 to 10 | 3 | 408 of 408 | 92 of 92 | **1 of 1** |
| A week, with under 3 | 13 | **375 of 850** | 145 of 211 | **26 of 1,110** |
| A small hour after a large one | 40 | 232 of 233 | 6 of 59 | 0 of 188 |

No week with 3 or more clicks for each feature had a rejection, and every week with fewer had one. The first row's worse model is from a
setting with a mean of 11. With so few clicks, [no gate avoids both errors](../bugs/validation/gate-substitute.md#hours-with-few-clicks).

## Faults

On `7495901`, `make faults FAULT_OPTIONS="--seed 71304 --clusters 2 --jobs 8"` injected 2,914 faults into eight clusters and checked 26,782 versions, with no violation.
Its checker has [a correction](../bugs/tests/checker-counts-supplements-in-renewal.md) for one report of P5 with that seed.

The following runs were on commits before release 0.3.0.

| Check, on loopback | Faults | Violations |
|---|---|---|
| `make faults` | 726 | 1 report of P1. It is [attributed to the checker](independent-check-3.md), but only by inference |
| `make acceptance` | 504 | 0 |
| [Overlapping faults on a pool's own disks](independent-check-3.md) | 592 | 0 |

The largest step error against a 60-digit recomputation was
2.1e-12. The journal has release 0.1.0's [failover times](../decisions/leader-election.md).

## Earlier commits of release 0.5.0

The manual has later runs of these.

With `--scripted-sites --leader-cores 1` on three busy cores, release 0.5.0 costs the leader the following ([details](../decisions/leader-cost.md)).
The added time excludes the workers' loading and rounds.

| Case | Options | Target | Added time | CPU time |
|---|---|---|---|---|
| One new hour of 168, 800 workers | `--files 3200 --window 168 --file-megabytes 34` | 3 s | 5.8 to 6.0 s | 7.7 to 8.4 s |
| The same under a new leader | also `--failover` | | 14.9 s | 17.1 s |
| 500,000 new files, 4,000 workers | `--workers 4000 --files 500000 --file-megabytes 26 --load-seconds 30` | 40 s | 38.9 s | 49.8 s |

| Case | Command (`python -m benchmarks.`) | Result |
|---|---|---|
| Ids, 1M rows with 2M ids, on 3 cores, to a gap of 1e-6 | `id_peers --rows 1000000` | 8.6 and 11.0 s, against 38 and 39 s for a threaded Newton-CG in SciPy, and 44 and 46 s for multi-core LIBLINEAR |
| The same with 4M rows and 4.7M ids, on 16 idle cores | `id_peers` | 13.8, 15.9 and 14.7 s, against 68.5, 64.8 and 81.9 s for multi-core LIBLINEAR, which missed the gap once: 4.7 times, where the target is 6. `train` has since become [1.36 times as fast](#the-cost-of-the-checks) on another machine, which projects to 6.3. SciPy had no result in 120 s |
| Scoring 200 rows with 26 id fields and 16M ids | `id_scoring` | Medians of 0.8 ms from Arrow, pandas or a dict of arrays, and 1.0 ms from a dict of lists; 1.1 to 1.9 ms on a busy machine |
| Scoring a pandas frame of 200 x 400 | `frame_scoring` | Medians of 0.35 ms, and 0.7 to 0.8 ms if fragmented. Above the target of 1 ms: 1.1 to 1.4 ms with 20 categorical columns, 1.6 ms with nullable types, 2.5 ms with Arrow types |

Busy, with every node and reader on the same 4 cores. In four runs of `python -m benchmarks.many_readers`, 10,000 readers had a new model
after 0.75 to 1.7 s at the 99th percentile, against a target of 1 s, and changed the median retrain by -4% to +12%. When a follower was killed,
its readers took up to 35 s to reconnect ([details](../decisions/many-readers.md)).

`benchmarks.tables --rows 12000000` on 4 busy cores, and `benchmarks.single_read` on a busy machine:

| Case | Parquet | Delta Lake | Iceberg |
|---|---|---|---|
| `train` | 6.0 s (5.5 to 6.4) | 6.3 s (5.3 to 6.4) | 7.0 s (6.0 to 7.3) |

| Case | Target | Measured |
|---|---|---|
| 64M shuffled rows on 10 workers: cold; warm | 2.15; 1.15 reads | 1.06, 1.00, 1.06; 1.06, 1.03, 1.05 |
| 32M shuffled rows on 4 workers | the same | 1.98; 1.00 |
| 32M rows in regional, Zipf-sized files on 3 or 4 workers, warm | 1.15 reads | **2.0 to 2.2** |
| 64M rows, SIGKILL to one of 10 workers late in the load | 1.3x the time | 1.14x, 1.18x, 1.15x |
| The same, SIGTERM to five with 10 s of notice | 1.5x | **3.4x, 2.0x, 3.8x** |
| A 24-hour window of 58M rows on 4 workers: hours read before a publication | 1.3 | 1.16, 1.20, 1.18; then 23 between retrains |

## Float32 files on one machine in release 0.5.0

The targets against glum were 6x at 2M x 400 and 3x at 2M x 100. Both were missed, with 3.5x to 4.5x and 2.2x.

```sh
taskset -c 0-15 python -m benchmarks.peers --peer-python PEER_PYTHON --peers glum:float32:1e-5 --file-layout plain --files 16 --seed 7 --features 400   # and 100
```

All read the same 16 Parquet files and start cold, with `l2 = 1e-6`. detnewton's time is the whole command, and glum's is load + fit. glum was the fastest of
[four tuned libraries](peer-comparison.md). Each pair alternated on the idle machine, and times are seconds in the order of the runs.
At `c8bfe387`, other guests of its host took processor time during the second and third runs. Only the runs against glum had their gaps checked.

| Data and commit | Compared with | detnewton | The other |
|---|---|---|---|
| 2M x 400, `c8bfe387` | glum, float32 | 2.71, 3.59, 4.18 | 10.0, 13.4, 14.8 |
| 2M x 400, `258c7ca9` | glum | 2.78, 2.78, 2.98 | 13.8, 12.6, 11.9 |
| 2M x 100, `258c7ca9` | glum | 1.42, 1.45, 1.46 | 2.94, 3.13, 3.22 |
| 2M x 400, `258c7ca9` | The [baseline](baseline.md), `0f47ec4` | 3.36, 2.87, 2.89, 2.95 | 8.27, 5.61, 5.87, 5.92 |
| 2M x 100, `258c7ca9` | The baseline | 1.43, 1.43, 1.52, 1.49 | 2.03, 2.21, 2.14, 2.18 |

The same `train` commands at 2M x 400 alternated with release 0.4.0. So did retrains on all 32 cores, of hours from
`detnewton generate --shards 8 --rows-per-shard 250000 --features 400 --hour H`, which have 2M rows each.

| Command | `c8bfe387` | 0.4.0 (`f22f192`) |
|---|---|---|
| `train` | 3.12, 2.71, 3.19, 4.23 | 3.65, 2.75, 2.96, 3.00 |
| `train --l1 1e-4` | 3.59, 4.26, 5.03 | 3.82, 4.01, 4.28 |
| `train --missing indicator` | 3.36, 5.18, 5.29 | 3.40, 3.63, 4.48 |
| `retrain --wait` on `cluster up --workers 8`, the cold hour | 2.15, 2.57, 2.56 | 2.46, 2.75, 3.99 |
| The first warm hour | 1.44, 1.76, 1.66 | 1.76, 1.76, 2.81 |
| The second warm hour | 1.45, 1.77, 1.60 | 1.80, 1.61, 2.95 |
