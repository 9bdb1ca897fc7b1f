# Two billion rows on 800 machines

## Question

Does a warm retrain of 800 shards of 2.5 million rows and 400 features finish in 60 s, loading included, by
determinantal rounds alone? Until this run, every figure at that size was a projection.

## Method

Commit 9b0c8f9, with the scripts in `benchmarks/deployment/`, once. 813 virtual machines (AMD EPYC): 800 workers with
2 vCPU and 8 GB, 5 replicas with 4 vCPU, and 8 relays with 2 vCPU. Four sites had round trips of 80 to 200 ms, with TLS
and no bandwidth cap. Traffic is tunnelled with an MTU of 60,000 bytes, and speeds vary between machines by up to 2 times.

Each worker generated three regional snapshots (3.27 GB each), fsynced them and evicted them from its page cache. Block
I/O counters confirm that each retrain read 2.6 TB from the virtual disks. Those disks read 1.5 to 2.8 GB/s, so the hosts
probably cache them. At 200 MB/s the load would take 16 s instead of 3 s (a projection). Kernels were compiled beforehand.

The time runs from the POST until the client has read the published model. Each model was checked with a float64
gradient over all 2 billion rows, computed without the product's numerics, and a Hessian from at least 400,000 rows.

## Results

| Retrain | Time | Rounds (pooled) | Load: median, slowest | Independent gap | Rehearsal on 20 workers |
|---|---|---|---|---|---|
| Cold | 45.5 s | 6 (4) | 16.0, 24.7 s | 5.5e-12 | 34.8 s, 6 (4) |
| Warm | 19.7 s | 4 (0) | 3.4, 6.3 s | 2.5e-10 | 14.8 s, 4 (0) |
| Warm, 2% of replies delayed 60 s, leader stopped after round 1 | 35.8 s | 8 (2) | 2.9, 6.0 s | 2.6e-10 | 16.0 s, 4 (0); no shard was absent |

Every model covers all 800 shards, and `audit` passed on all five replicas. The largest worker peaked at 4,244 MiB, 1.11
times its float32 shard. The time target is met in all three. The third retrain misses "determinantal rounds alone".

Seconds; "closed" is the time since the POST, and the commit overlaps the next round.

| Retrain | Round | Kind | Exponent | Blend | Gap estimate | Absent | Closed | Gather | Combine | Commit | MB from relays |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Cold | 1 | pooled |  |  | 2e-01 | 0 | 28.8 | 3.15 | 0.24 | 1.49 | 25.7 |
|  | 2 | pooled |  |  | 2e-02 | 0 | 32.0 | 2.95 | 0.22 | 1.35 | 37.3 |
|  | 3 | pooled |  |  | 1e-03 | 0 | 35.1 | 3.01 | 0.12 | 1.54 | 39.8 |
|  | 4 | pooled |  |  | 1e-05 | 0 | 38.1 | 2.80 | 0.22 | 1.26 | 27.3 |
|  | 5 | determinantal | 1.00 | 0.09 | 5e-09 | 0 | 42.0 | 3.73 | 0.10 | 0.40 | 5.7 |
|  | 6 | determinantal | 0.97 | 1.00 | 4e-11 | 0 | 44.9 | 2.90 | 0.06 | 0.40 | 5.7 |
| Warm | 1 | determinantal | 0.88 | 1.00 | 3e-03 | 1 | 10.3 | 3.08 | 0.03 | 0.41 | 6.2 |
|  | 2 | determinantal | 0.60 | 0.00 | 2e-05 | 2 | 13.3 | 2.95 | 0.04 | 0.40 | 6.2 |
|  | 3 | determinantal | 0.68 | 0.01 | 4e-07 | 0 | 16.2 | 2.91 | 0.05 | 0.41 | 6.2 |
|  | 4 | determinantal | 0.72 | 0.00 | 2e-09 | 0 | 19.1 | 2.87 | 0.06 | 0.42 | 6.2 |
| Faults | 1 | determinantal | 0.72 | 1.00 | 2e-03 | 11 | 9.9 | 3.22 | 0.05 | 0.41 | 6.1 |
|  | 2 | determinantal | 0.66 | 0.34 | 2e-04 | 19 | 15.0 | 1.03 | 0.16 | 1.28 | 12.1 |
|  | 3 | determinantal | 0.74 | 0.03 | 2e-05 | 20 | 18.3 | 3.12 | 0.15 | 0.77 | 6.1 |
|  | 4 | pooled |  |  | 2e-07 | 13 | 22.0 | 3.41 | 0.23 | 1.62 | 26.4 |
|  | 5 | determinantal | 1.00 | 0.00 | 6e-12 | 23 | 26.3 | 4.24 | 0.08 | 0.75 | 6.0 |
|  | 6 | determinantal | 1.00 | 0.00 | 9e-16 | 13 | 29.4 | 3.04 | 0.08 | 0.93 | 6.1 |
|  | 7 | pooled |  |  | 3e-10 | 25 | 30.9 | 1.45 | 0.06 | 1.21 | 13.7 |
|  | 8 | determinantal | 1.00 | 1.00 | 1e-09 | 18 | 34.6 | 3.62 | 0.05 | 0.61 | 6.0 |

## What it showed

- **The slowest machine sets the time.** A round's computation took 1.4 s on the median worker and 2.9 s on the slowest,
  and the round took 2.9 s. The network and the coordinator add little. That explains most of the distance from the
  rehearsal, whose slowest of 20 took 2.2 s.
- **The first load is five times slower than later ones.** It spent 24 CPU seconds in the kernel, against 1.2 to 1.8
  later, with about the same user time. The likely cause is the first touch of a new virtual machine's memory; later
  loads reuse the previous shard's pages. The guess beforehand, that the disk would dominate, was wrong here.
- **After the first warm round, the blend was at most 0.01.** Those rounds exchange no Hessians, but their steps are almost
  entirely the reference's own, not the determinant-weighted correction to it.
- **Stragglers cost more than the leader's loss.** The successor was elected 2.1 s after the stop, and that round took 2 s
  longer than usual. Stragglers added four rounds and 14 s, although no 60 s delay was paid. Round 4 pooled because the gap
  fell slowly, and round 7 because the reference could not bound the curvature. The gap estimate was already 6e-12 in
  round 5, so the last 8 s went into verifying it. That is the next thing to improve.

## Running it

Starting the machines took 8 minutes, copying the installation 100 s, generating 7.8 TB about 1 minute, and the
verification under 1 minute. The 500 MB of libraries took 105 s to reach 45 machines as plain files under the wide-area
delays. As one 133 MB archive, sent before the delays were set, they reached 263 machines in 37 s; that trial showed that
the copy to 813 was affordable.

The report script first ran with multithreaded BLAS on a loaded machine, and had not finished three models after ten
minutes. With one thread it took under 30 s.
