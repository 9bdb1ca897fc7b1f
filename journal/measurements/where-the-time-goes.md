# Where the time of a retrain goes

**This is not the full size.** The main job has 2 billion rows on 800 machines. Only one machine was available, so this is 14 million rows x 400 on
28 workers with one core each, and 3 replicas on the other 4 cores. It has no relays, no TLS for workers, no network latency and no faults.
[The run on 864 workers](full-size-0.5.md) has those, for release 0.5.0.

Commit `936306c3`, on a KVM guest with 32 vCPUs (AMD EPYC, family 25, model 1), 128 GB and one virtual disk, which ran nothing else.
An hour is 18.7 GB in 140 shuffled Parquet files. The retrains alternate between two generated hours, under new names.

```sh
make setup && PATH=$PWD/.tools/bin:$PATH .venv/bin/python -m benchmarks.retrain_phases --workers 28 --rows 14000000
```

## The table

A warm retrain from the page cache took **4.58, 4.76 and 4.57 s, against a limit of 2.9 s** (1.6 times). The table is the median one.
Times are seconds after the submission. Shares are of the workers' time, from the previous phase's last answer until 90% had finished.

| Phase | 50% | 90% | Last | Limit | Computing | Sending | Disk | Waiting | Why the last one was last |
|---|---|---|---|---|---|---|---|---|---|
| Listing and planning, until the first request | 0.10 | 0.10 | 0.10 | 0 | 10% | 0.07% | 0% | 90% | No tail |
| Round 1: loading and the gradient | 1.89 | 1.94 | 1.96 | 0.70 | 96% | 0.10% | 0% | 4% | 1.85 CPU seconds against the median's 1.79; it read 1.08 times the bytes |
| Round 2: the Hessian | 3.43 | 3.73 | 3.79 | 1.56 + 0.21 | 79% | 0.05% | 0% | 21% | 1.75 against 1.40; 1.06 times the bytes |
| Round 3 | 4.12 | 4.16 | 4.17 | 0.21 | 67% | 0.09% | 0% | 33% | 0.30 against 0.24; 1.13 times the bytes |
| Round 4 | 4.50 | 4.53 | 4.54 | 0.21 | 70% | 0.09% | 0% | 30% | 0.30 against 0.25; the same worker as in round 3 |
| The whole retrain, to the publication | | | **4.58** | **2.89** | 80% | 0.08% | 0% | 20% | The rounds' tails after 90% add up to 0.10 s |

- **All waiting was for the next request**, that is for the other workers and the leader. Sleeping with an unanswered request was 0% in every phase.
  From a round's last answer to the next request, the leader took 0.08 s, and 0.04 s to the publication. Planning and these are 0.38 s in all.
- **The last workers used more processor time.** In every round of all five retrains, the last one got its request within 0.01 s of the median
  worker, and used 2% to 36% more CPU seconds. In the warm retrains' rounds 2 to 4, it had read 1.06 to 1.23 times the median's bytes, so part of that is more work.
  The rest is inferred to be a slower vCPU or a larger Hessian sample; these were not separated.
- The workers are busy for most of the time. Loading is furthest from its limit, which counts no decoding.

## The limit

The same program measured these on 28 threads, after the retrains. The disk was read once, and the others are the fastest of three.

| Operation | Seconds |
|---|---|
| Reading the hour's files, without decoding: from the page cache; from the disk | 0.70; 4.26 |
| A float32 matrix-vector product in BLAS over 14M x 400 values, bound by memory bandwidth | 0.21 |
| A float32 `X.T @ X` in BLAS over the same values | 1.56 |

The limit is one read, one Hessian of all rows, and one pass for each later round: 0.70 + 1.56 + 3 x 0.21 = 2.89 s, or 6.45 s from the disk.
It takes the number of rounds as given and overlaps nothing. A method that samples the Hessian, as this one may, or computes it during the read, could need less.
The limit without any Hessian is 1.33 s, and the retrain takes 3.4 times that.

## All retrains

Each cell has the seconds at which 50%, 90% and all of the workers had answered. The independent float64 gaps of the last two models
were 8e-13 and 9e-13, with coverage 1. The first three were not checked.

| | Cold | Warm 1 | Warm 2 | Warm 3 | Warm, from the disk |
|---|---|---|---|---|---|
| First request | 0.15 | 0.10 | 0.10 | 0.08 | 0.08 |
| Round 1 | 7.08, 7.24, 7.26 | 1.89, 1.94, 1.96 | 1.87, 1.92, 1.94 | 1.73, 1.82, 1.84 | 4.20, 4.34, 4.38 |
| Round 2 | 7.79, 7.83, 7.85 | 3.43, 3.73, 3.79 | 3.50, 3.79, 3.90 | 3.41, 3.57, 3.74 | 6.13, 6.31, 6.43 |
| Round 3 | 8.70, 8.78, 8.81 | 4.12, 4.16, 4.17 | 4.24, 4.30, 4.31 | 4.06, 4.10, 4.13 | 6.76, 6.84, 6.84 |
| Round 4 | 9.55, 9.70, 9.73 | 4.50, 4.53, 4.54 | 4.67, 4.71, 4.72 | 4.47, 4.51, 4.52 | 7.16, 7.24, 7.24 |
| Round 5 | 11.31, 11.59, 11.67 | | | | |
| Round 6 | 12.04, 12.06, 12.08 | | | | |
| Publication | 12.13 | 4.58 | 4.76 | 4.57 | 7.28 |
| Computing, disk, waiting, % | 86, 0, 14 | 80, 0, 20 | 77, 0, 23 | 76, 0, 24 | 39, 46, 15 |
| Sending, % | 0.07 | 0.08 | 0.07 | 0.07 | 0.05 |
| GB read | 19.5 | 18.8 | 18.8 | 19.6 | 19.9 |
| Speculatively evaluated splits | 41 | 6 | 6 | 24 | 18 |

From the disk, round 1 took 4.30 s against a plain read's 4.26 s, and the workers were on the disk for 77% of it. The host may have cached that disk.

Two differences were not explained. The cold round 1 used 6.86 CPU seconds on the median worker, against 1.66 to 1.79 when warm. The inferred cause is the
first use of memory pages in a new guest. Round 1 from the disk used only 0.86 CPU seconds, half as much as from the page cache.

## Method

Wrappers in each worker record its requests and answers, with its CPU time. Every 20 ms, the program reads the state of each worker's threads from `/proc`:
computing if one is runnable, else on the disk if one is in uninterruptible sleep, else waiting. The short phases thus have only 5 to 20 samples of each worker.
Sending is the time in which a worker encodes a message or writes it to the socket, and overlaps the other shares. The replicas' own time was not divided.
