# 1,000 workers across four sites

## Problem

Every earlier measurement used loopback. We expected the commit's upload under TCP slow start, timeouts or spurious
elections to be the worst gap at real round trips. None of them was.

## Method

45 virtual machines (AMD EPYC): 32 with 4 vCPU for 1,000 workers, 5 replicas and 8 relays. Four sites had round trips of
80 to 200 ms and 500 Mbit/s between each pair, with TLS. Traffic is tunnelled, and speeds vary between machines by up to
2 times. The shards were regional and Zipf-sized, with 400 features and a mean of 10,000 rows (largest 420,000). In every
warm hour a random 2% of the replies were delayed by 60 s. The scripts are in `benchmarks/deployment/`.

The machines use BBR and an MTU of 60,000 bytes. Both hide slow start, so this says little about CUBIC at 1,500 bytes.

## Gaps found

| Gap | Evidence | Change | Gain by itself |
|---|---|---|---|
| An old reference was not renewed while shards were absent | Rounds grew from 5 to 13 over eight hours, although a pooled round takes only 0.3 to 0.7 s longer | 798ba60 | The table below: 156 rounds to 127. Other commits lie between the two runs |
| The client opened a TLS connection for each request | A retrain takes at least four requests, and each paid two more round trips | Reuse a connection that was idle for under 5 s | Submit, status and model read at 200 ms: 3.11 to 3.12 s before, 1.88 to 1.95 s after (4 alternating runs each) |
| A retrain's start read the store twice in sequence | Each read passes through the Raft log | Read both at once | One Raft round trip; not measured by itself |
| An empty replica fetched 4 blobs at a time | 29 s for about 390 small versions, near the 24 s that the round trips predict | 16 at a time | Not measured again |

## Twenty consecutive hours

Each cell gives the seconds from the POST until the published model was read, then the rounds and (pooled rounds). Both
runs had the same data and faults, on different machines, once each. The first leader was in the client's site only in
the first run.

| Hour | Fault | 96e6944 | 87c81ce |
|---|---|---|---|
| 0 | Cold, no stragglers | 19.4 s, 6 (4) | 16.1 s, 6 (4) |
| 1 |  | 15.1 s, 5 (0) | 13.7 s, 7 (0) |
| 2 |  | 15.8 s, 5 (0) | 10.8 s, 5 (0) |
| 3 |  | 15.3 s, 6 (0) | 12.0 s, 6 (0) |
| 4 |  | 15.9 s, 7 (0) | 13.5 s, 7 (0) |
| 5 | Leader stopped | 24.0 s, 8 (0) | 19.2 s, 6 (1) |
| 6 |  | 18.9 s, 9 (0) | 13.9 s, 5 (0) |
| 7 |  | 23.0 s, 12 (0) | 14.8 s, 7 (0) |
| 8 |  | 24.2 s, 13 (0) | 15.5 s, 7 (0) |
| 9 | Relay killed | 20.0 s, 9 (1) | 16.8 s, 7 (1) |
| 10 |  | 12.8 s, 5 (0) | 12.7 s, 5 (0) |
| 11 |  | 12.9 s, 5 (0) | 12.8 s, 5 (0) |
| 12 |  | 14.4 s, 6 (0) | 15.4 s, 7 (0) |
| 13 |  | 20.0 s, 8 (0) | 17.2 s, 7 (2) |
| 14 | Leader killed | 21.6 s, 8 (0) | 21.3 s, 6 (0) |
| 15 |  | 17.7 s, 9 (0) | 14.2 s, 6 (0) |
| 16 |  | 21.9 s, 12 (0) | 18.7 s, 8 (2) |
| 17 | Relay stopped | 20.3 s, 8 (2) | 18.5 s, 7 (0) |
| 18 |  | 11.1 s, 5 (0) | 14.2 s, 6 (0) |
| 19 |  | 14.9 s, 8 (0) | 16.4 s, 7 (1) |
| 20 |  | 14.9 s, 8 (0) | 14.2 s, 6 (0) |
| Warm median, slowest | | 16.8 s, 24.2 s | 14.5 s, 21.3 s |

All 42 models cover every shard, and their independently computed gaps are at most 2.5e-9. `audit` passed on all five
replicas after each run. In the second run there were three elections: the first, and one for each leader failure. A
successor was elected 2.1 s after the stop and 1.0 s after the kill.

Medians of the second run:

| Stage | Determinantal round | Pooled round |
|---|---|---|
| Computation: median worker, slowest worker | 0.36, 0.72 s | 0.25, 0.78 s |
| Request to 90% coverage | 0.78 s | 1.04 s |
| Request to close, with the grace for stragglers | 1.30 s | 1.57 s |
| Combine | 0.07 s | 0.09 s |
| Commit, overlapping the next round | 0.70 s | 1.07 s |
| Bytes from the relays to the leader | 7.6 MB | 15.3 MB (13.7 to 35.5) |

The first round closes 5.6 s after the POST, of which the slowest load takes 1.6 s. The byte counts include the two relays
in the leader's site, and exclude TLS and the record's replication. One Hessian per relay would be 5.2 MB, and one per
worker 322 MB. A warm pooled round carries about two per relay. Cold rounds reach 35.5 MB, partly because they carry a
gradient for each step size. A new reference adds 0.65 MB for each relay in the other direction.

## Left as it is

- The least grace for stragglers, 0.5 s, is 40% of a round here. With full-size shards the proportional grace is longer.
- The coordinators' leader and etcd's leader can be in different sites, so each store operation may cross twice. Commits
  took 0.4 s at best and about 0.7 s in other terms. Moving etcd's leadership to follow would save perhaps 1 s per
  retrain (a projection), but it adds an etcd election to every failover. It was not built.

## Mistakes in the benchmark

- The fault script asked who led after its trigger. A replica that reacted late found itself the successor and failed
  too, so two of five replicas failed within 5 s, twice. Both retrains were published, in 34 and 37 s; their models were
  not verified. The script now reads the leader beforehand.
- With a mean of 12,000 rows, 21 snapshots filled the disk of the machine that held the largest shard.
