# Where the leader stops scaling, at `3af28a4e`

The leader is bound to one core by the GIL. It makes no progress with 200,000 files on the workers' disks, is saturated by 5,000 workers, and makes two commits a second.

## Method

Three real replicas with etcd, TLS and the default timeouts ran on 7 cores of a 2.8 GHz Xeon, whose other cores had a load of 15 to 60. **Most figures are of one run;** repetitions with light workers differed by about 10%.
The scripts were the prototypes of `benchmarks.leader_load` and `benchmarks.leader_real_load`, which have the same options.

| Term | Meaning |
|---|---|
| 120 ms | `--round-trip-ms 120`: a loopback proxy delays the traffic among the replicas, and between them and the relays. The client is beside the leader |
| Light workers | Real sessions and sockets without rows. They load for 4 s, take 1 s for a round, do not preload, and answer at once. A retrain needs 5 rounds at first and then 4, where real data needs 3 |
| Scripted workers | `--scripted`: the same timing inside their relay's process |
| Copies | `--layout file-shards`: each file is on two workers' disks, and has its own shard and hashes in the manifest |

A time ends when the client has read the model. Models of real workers had every row and an independent gap of at most 5e-9; only the warm hour of 100 models was not checked.

## One warm retrain

Milliseconds on the leader in a run's third retrain, under py-spy, with 864 light workers, 21,600 files as copies, 4 relays and 120 ms:

| Starts | Step | `3af28a4e` | 0.5.0 | Grows with | Where |
|---|---|---|---|---|---|
| 0 | The client reads a revision from `/readyz`: one Raft commit | 264 | 262 | 1 | `client/failover.py`, `write` |
| 264 | Listing, and decoding the manifest | 742 | 729 | files | `inputs/window.py`, `list_window` |
| 1,006 | Building the machine; the request's commit runs beside it | 189 | 63 | files | `RetrainMachine.__init__` |
| 1,195 | **Exchange:** the assignment and the inventories | 374 | 421 | workers, files | `Hub.set_assignment` |
| 1,569 | Verifying the copies | 1,150 | 1,277 | files | `scheduler/comparison.py`, `_verify_sizes` |
| 2,719 | The split table (550), and the first deal and allocations (752) | 1,433 | 1,177 | files, workers | `RetrainMachine._plan_splits` |
| 4,152 | **Exchange:** round 1, of which 4,000 is loading | 5,319 | 5,278 | files, workers | `schedule_splits`, `take_allocations` |
| 9,471 | Combining | 358 | 453 | workers, files | `build_commit` |
| 9,829 | **Exchange:** round 2, of which 1,000 is computation | 2,320 | 2,024 | workers | `Collector._check_part` |
| 12,149 | Combining | 415 | 333 | workers | |
| 12,564 | **Exchange:** round 3 | 2,412 | 2,343 | workers | |
| 14,976 | Combining | 310 | 246 | workers | |
| 15,286 | **Exchange:** round 4 | 1,869 | 1,810 | workers | |
| 17,155 | Combining, and the gate | 521 | 434 | workers, files | `validate_round` |
| 17,676 | A last listing (34), and an **exchange** on the markers (140) | 206 | 0 | files; 1 | `FileWatcher._check_files` |
| 17,882 | Encoding 9.7 MB, and its fsync on a majority | 217 | 208 | workers | `replicate_blobs` |
| 18,099 | The etcd transaction | 252 | 250 | 1 | `Appender._move_head` |
| 18,351 | The client reads the status and the model: a Raft commit each | 589 | 702 | 1 | `Follower.confirm_head` |
| | **Total**, of which the workers need 7,000 | **18,940** | **18,010** | | |

The leader used 15.9 CPU seconds and held the GIL for at least 12.5 s. Rounds 2 to 4 include the time of a process with 216 light workers; with scripted ones they took 1.6 to 1.9 s.

The critical path of R rounds has these wide-area round trips:

| Kind | Count | Round trips |
|---|---|---|
| Leader and workers | 1 + R | 1 + R |
| The check of the markers, new since 0.5.0 | 1 | 1 |
| Commits: 1 + R in all, of which only the last is awaited | 1 | 3: the upload, and 2 for the transaction |
| The client's reads, each through the Raft log | 3 | 6 |
| **With 3 rounds** | | **14: 1.1 s at 80 ms, and 2.8 s at 200 ms** |

A Raft commit takes two of them, because etcd's leader is kept on another replica. A round is saved only after the previous commit, which takes 0.4 to 0.9 s.
Designated shards without hashes need 20: two more commits between rounds 1 and 2 took 782 ms, and the workers' last listing 287 ms. 128 real workers with 2,000 rows each took 6.2 s warm.

The fixes since release 0.5.0 (`3fc2f09b`) cost about 1 s here, with no one cause in the profiles. With 300 real workers, the varying number of rounds hides any difference:

| Warm retrains | 0.5.0 | `3af28a4e` |
|---|---|---|
| The case above, s | 16.9, 18.0 | 17.9, 18.9 |
| Its leader's CPU time, s | 13.1, 14.9 | 14.5, 15.9 |
| `benchmarks.leader_scale` with the same files: added time, s | 6.6, 6.4 | 7.2, 7.6 |
| `benchmarks.consecutive_hours --workers 300`, s (rounds) | 5.5 (3), 6.2 (3); 6.2 (4), 8.5 (7) | 7.7 (4), 8.7 (5); 6.3 (3), 5.9 (3) |

## Workers

Scripted workers, 20,000 files on a shared root, 120 ms, the second retrain:

| Workers | Total, s | Until request 1, s | Round 2, s | The last round, s (floor 1.12) | Leader CPU, s | Leader's peak, MB |
|---|---|---|---|---|---|---|
| 200 | 14.5 | 1.7 | 1.4 | 1.3 | 9.2 | 443 |
| 800 | 14.4 | 1.6 | 1.9 | 1.6 | 9.6 | 436 |
| 2,400 | 20.1 | 2.4 | 3.3 | 2.4 | 15.9 | 646 |
| 5,000 | 35.5 | 3.2 | 8.9 | 4.8 | 33.7 | 1,044 |

The leader decodes, checks, acknowledges and stores every part, so a worker adds 0.5 to 0.9 ms to each round. A retrain stored 79 MB with 864 workers and 437 MB with 5,000, whose round 2 had 6,056 parts.
A relay used 1.3, 4.7 and 13.4 CPU seconds for 50, 216 and 600 light workers. With 48 sites, on saturated cores, the leader used 13.2 CPU seconds, against 9.6 with 4.

## Files

The first retrain, with 5 rounds, at 120 ms:

| Layout and files | Until request 1, s | From the last round's close to the model, s | Total, s | Leader CPU, s |
|---|---|---|---|---|
| Shared root, 800 scripted workers, 2,000 x 148 MB | 1.2 | 1.4 | 14.9 | 8.0 |
| 20,000 x 148 MB | 1.7 | 2.0 | 16.0 | 10.4 |
| 200,000 x 16 MB | 8.4 | 5.8 | 28.2 | 21.5 |
| 200,000 x 148 MB, which are not packed | 8.0 | 6.1 | 48.5 | 45.2 |
| Copies, 864 light workers, 2,160 x 1,480 MB | 2.0 | 1.9 | | |
| 21,600 x 148 MB, four runs | 4.0 to 4.8 | 1.5 to 1.9 | 20.3 to 22.6 | 15.8 to 18.0 |
| 64,800 x 49 MB | 12.3 | 2.7 | 40.2 | 37.0 |
| **200,000 x 16 MB** | 84 | | **No round in 156 s** | 140 |

- With 200,000 copies, verification took 10.5 s and the plan 8.5 s, and the event loop stalled for up to 4.4 s. Without any fault, the leadership was lost three times and two replicas were evicted.
  The inferred cause is that planning starves the event loop of the GIL. Repeated inventories cost 41 s of verification. The machine's load was about 60.
- A shared root is listed twice on the critical path, at 25 µs a file: 5.1 s by the leader and 4.1 s by one modelled worker, for 200,000 files.
- A worker whose allocation is late sends an extra part, which delays the leader further. 64,800 copies gave 6,489 parts instead of 864, and round 1 took 11.9 s instead of 5.3.
  200,000 unpacked files gave 13,486 parts and a record of 263 MB, at an unrealistic rate of loading.
- The shared-root figures include about 0.6 s for scanning sparse files, which real files probably do not cost.

## Faults

864 light workers, 21,600 files, 8 relays, 120 ms and 4 rounds. Every retrain was published with coverage 1. Without a fault, and with 4 relays, it took 17.9 to 18.9 s.

| Fault | Layout | Total, s | What happened |
|---|---|---|---|
| The leader is frozen in round 2 | Copies | 25.2 | 6.5 s until the next request |
| The same | Shared | 25.5 | 5.3 s until the next request |
| The leader is killed in round 1 | Copies | 23.1 | 5.3 s until the next request; nothing was loaded again |
| A relay is frozen; killed | Copies | 20.3; 20.6 | About 2 s more |
| A site is killed in round 1 | Shared | 17.1 | Its splits are handed over, and round 1 takes 6.2 s |
| **A site is frozen in round 1** | Shared | **28.1** | Round 1 takes 14.1 s |
| Half of the workers restart | Copies | 26.5, 27.7, 29.7 | About 6.5 s is their start and reload |

- A failover's 6.5 s are the election (1.9 s), the listing and the manifest (1.6), the machine (0.5), the inventories, the table and the verification (1.8), and the plan (0.6). The open round then took another 2.8 s.
- A frozen site's splits are repeated with one part each: round 1 had 12,296 parts and stored 117 MB instead of 17, and combining took 2.1 s more.
- In one of the three restarts, the healthy leader resigned while workers joined, which cost 5.4 s. Its reason was not recorded.
- 864 workers that connected at once joined in 6.6 s, with two relays a site and 1.0 to 1.5 CPU seconds on each replica. 2,400 took 21.4 s, with one relay a site and 14 to 15 CPU seconds.

## Many models

4 real workers, 80,000 x 20 rows, 120 ms, and a waiting client for each model:

| Models | First published, s | Last, s | Commits | Time in commits, s |
|---|---|---|---|---|
| 10, warm | 14.7 | 19.0 | 41 | 16.2 |
| 100, cold | 302 | 357 | 601 | 275 |
| 100, warm, from the leader's log | 213 | at least 277 | | |
| One model, just after the 100 | 42.3 | 42.3 | 93 | 36.8 |

One lock covers the upload and the transaction of every commit, so the models take turns. The hundredth request was answered after 55 s, and the single model waited behind 87 renewals.

One model alone was retrained 299 times in 270 s on 8 real workers, with a median of 0.63 to 0.81 s. Only the leader's memory grew, from 134 to 151 MB, and the archive, by 0.7 MB a retrain.

## Features

Real workers without a delay. The leader has one BLAS thread:

| Features and workers | The leader's step after Hessians, s | Stored for that round, MB | Leader's peak, MB | Relay's peak, MB | Retrain |
|---|---|---|---|---|---|
| 1,000 on 16, `pooled` | 1.0 | 11 | 493 | 161 | 8.1 s cold, 5.2 s warm |
| 2,048 on 32, the default method | 5.0 to 7.6 | 27 to 30 | 922 | 620 | 60 s cold. The warm hour took 49 s, and the gate rejected it |
| 4,096 on 16, `pooled` | **51 to 52** | 171 | 2,482 | 639 | Stopped in round 4 after 150 s |

The step is cubic, and all workers wait for it. A relay keeps each worker's Hessian until the round ends, which projects to 3.6 GB for 54 workers and 4,096 features.
The rejected hour had only 31 rows a feature, which is the probable cause.

## Clients

864 scripted workers at 120 ms. Another run, with 800 workers and no clients, took 14.4 s.

| Clients | Retrain, s | Requests |
|---|---|---|
| 10 dashboards on the leader | 18.6 | |
| 100 on the leader | 23.1 | |
| **100 on the followers** | **37.6** | 914 MB of responses |
| 1,000 on the leader | 41.7 | 46% failed, and the median took 10 s |
| 5,000 readers, all connecting to the leader within 10 s | 31.1 | 19% failed |

Each `/v1/status` builds the list of workers again, up to 315 kB, and a follower forwards each one to the leader. One process ran all clients, which may have caused the failures.

## Uneven data

5 real workers with one thread each, and 2M rows, on shared cores:

| Files | Features | Cold, s | Warm, s | Note |
|---|---|---|---|---|
| 40 equal | 100 | 3.1 | 1.3 | |
| 40 of Zipf sizes | 100 | 2.8 | 1.4 | Workers read 146 to 176 MB each |
| One, in 62 row groups | 100 | 2.9 | 2.5 | 1.08 reads; one more warm round |
| One, in one row group | 100 | 2.5 | 1.6 | **Every worker reads all of it:** 5.0 reads (`Division._count_parts`) |
| 40 equal, and worker k at 1/k of its speed | 100 | 5.8 | 3.3 | 1.9 and 2.5 times as long, with 2.2 times less capacity |
| 40 equal | 20 | 1.7 | 0.9 | |
| 10,000 of 200 rows | 20 | 5.8 | | Round 1 takes 4.6 s |
| **100,000 of 20 rows** | 20 | **106.7** | Stopped | Round 1 takes 90.7 s, and later rounds 1.5 to 4.2 s in place of 0.2 s |

A worker spends 2.3 ms on each of 10,000 files, and 4.5 ms on each of 100,000: packing files into a split saves only the leader's work.

## Not run

The loss of a site whose files no other site can read, five replicas, limited bandwidth, windows, id models, and many features on more than 32 workers.
