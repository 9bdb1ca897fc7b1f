# The main job on 864 workers and an id model on 100, at `3af28a4e`

The warm main job took 12.2 s, 4.7 times its limit of 2.6 s, because the workers wait for the leader. The id model saved one round in 600 s.

## Questions

They were written before the machines started.

1. Where does the main job's time go at full size? The 629 commits since release 0.5.0 had been timed only on 8 workers, and no earlier run had recorded a phase's 90th percentile or the machines' own limits.
2. What does it cost to lose a rack that has loaded its rows, or to cut off a site?
3. Does an id model of 2 billion rows now finish on 100 machines with the default settings?

## Method

`benchmarks/deployment` ran with seed 29, TLS, hashes in the manifests and the default settings. At most 500 machines were available, so 432 held two workers each.
A worker had 2 pinned vCPUs and a limit of 6,027 MiB. There were 16 relays, and 5 replicas with 4 vCPUs, in four sites that were 80 to 200 ms apart.
The data was 2,000,160,000 rows x 400 in 21,600 uncompressed float32 files, each on two workers of different racks and outside the page cache.
Every machine was sampled ten times a second. The machines' own cores tunnelled the traffic, and their hosts probably cache the disks.

All models had coverage 1 and an independent gap of at most 4.1e-10, and `audit` replayed the 40 rounds of one replica.
A rehearsal with 8 workers of 2.5 million rows each took 18.8 s cold, and 6.6 and 6.9 s warm, with gaps of at most 8e-10.

## The main job

| Retrain | Seconds | Workers idle |
|---|---|---|
| Warm, 3 rounds | 12.2, 12.0; 12.9 under a profiler; 12.8 under another leader | 66 to 69% |
| Cold, on new workers, 7 rounds | 28.8 | 59% |
| 2% of the parts delayed by 60 s, 9 workers dead for 18 s, 9 at 5% speed, the leader frozen for 9 s | 33.3, 32.3 | 85% |
| A rack of 87 workers killed as round 2 starts | 19.5 | 77% |
| One site cut off from 5 s to 21 s, without that rack | 36.9, which is 16 s after the cut healed | 88% |

The limit of 2.6 s is the sum of these rows, for three rounds and a perfect balance:

| Resource | Measured on all workers at once: 10%, median, 90% | Needed | Seconds |
|---|---|---|---|
| Reading 3.0 GB, with the first gradient overlapped | 0.8, 1.2, 2.3 s | once | 1.2 |
| Memory | 16, 27, 35 GB/s | two further scans of 3.7 GB | 0.3 |
| float32 arithmetic | 199, 272, 344 GFLOPS | a sampled Hessian, estimated | 0.2 |
| The farthest site | 200 ms | three round trips | 0.6 |
| A majority of the replicas | 80 to 140 ms | the last record, its commit and a confirmed read | 0.3 |

The phases of the 12.2 s retrain follow, in seconds from the request. The percentages divide the workers' processor time up to the 90th percentile, and sending counts as system time.

| Phase | Half | 90% | Last | Computing | System | Disk | Stolen | Idle | Waiting for | The leader: cores; MB in, out |
|---|---|---|---|---|---|---|---|---|---|---|
| Notified | 0.80 | 0.84 | 0.86 | 3% | 3% | 0% | 1% | 93% | The leader parses the manifest | 1.1; 1, 0 |
| Allocated | 2.95 | 3.01 | 3.04 | 20% | 6% | 10% | 3% | 61% | Verdicts on copies, and the plan | 1.2; 5, 11 |
| Round 1 answered | 5.64 | 6.25 | 6.71 | 37% | 6% | 16% | 4% | 37% | Further splits, and the others | 1.1; 29, 9 |
| Request 2 received | 7.27 | 7.31 | 7.33 | 7% | 1% | 0% | 1% | 91% | The leader's step, and a round trip | 1.4; 0, 18 |
| Round 2 answered | 8.00 | 8.55 | 9.08 | 45% | 3% | 0% | 3% | 49% | The others | 1.3; 16, 72 |
| Request 3 received | 9.58 | 9.62 | 9.65 | 8% | 1% | 0% | 1% | 90% | The same as request 2 | 1.2; 0, 17 |
| Round 3 answered | 9.88 | 10.04 | 10.58 | 49% | 3% | 0% | 4% | 43% | The others | 1.6; 11, 17 |
| The model is read | | | 12.20 | 2% | 1% | 0% | 1% | 96% | The check of the files, the gate and the commit | 1.0; 16, 67 |

- The leader held the GIL for 10.0 s of the profiled retrain and its renewal, and no function dominated: verdicts on copies took 0.9 s, the plan and scheduling 0.6 s each,
  the manifest, commits and parts 0.5 s each, and allocations 0.4 s.
- Each round had a tail of about 0.5 s. Its last tenth of the workers had 0.93 to 1.02 of the median FMA rate, so they were not slower machines. The inferred causes are uneven shares,
  of 1.5 to 3.9 GB, and speculative tasks: the three rounds started 600, 168 and 1 without any fault.
- A worker used 5.6 CPU seconds, or 2.8 s on its two cores. With a leader that cost nothing, the projection is 3.7 s plus the tail.
- A round's record had about 17 MB, 5.5 of them gradients and steps. Sending the records to four peers cost 227 MB in a retrain.
- A cold worker spent 62% of its load in the kernel, on 12 CPU seconds of page faults. A warm one spent 6%.

## Faults

| Fault | Measured |
|---|---|
| The frozen leader | The election took 1.7 to 1.8 s. The successor planned again, repeated the gradient round, and saved its first round 11 to 12.5 s later |
| Dead and slow workers | The plan left at 5.0 to 6.2 s, against 3.0. Round 1 had a tail of 2.7 to 3.4 s |
| The rack | The plan took 5.3 s under that leader. Each survivor had 11% more to load, yet round 2 took 4.9 s, against 1.8, and started 2,178 speculative tasks |
| The cut | After the healing, the site got its allocations in 4 to 5 s. Round 1 was reopened, and closed after 11 s |

## The id model

One cold run had 2 billion rows with 13 numeric columns, 26 id columns and 16 million ids, on 100 workers with 2 vCPUs and 8 GB, and 8 relays with 4 vCPUs.
It was stopped after 600 s, so there is no warm hour and no lost rack.

| | Round 1 | Round 2 |
|---|---|---|
| Seconds from the request until half, 90% and all of the workers had answered | 19, 21, 30 | 7, 8, 147 |
| Seconds until the round was saved | 319 | not within 281 |
| Parts that the 100 workers sent | 585 | 423 |
| Received by the leader | 26 GB | 14 GB |

The workers sent 91 GB and were idle for 90% of the time, while each relay grew by 5 to 9 GB. The logs suggest a feedback loop: a queued answer looks late, so its splits are repeated,
and each repetition queues another 100 MB. 89 workers tried another relay, and 42 connected to the replicas. [Release 0.5.0](full-size-ids.md) collapsed in the same way, and its fixes had passed on throttled loopback links.

Plain TCP on new connections between the same machines, slow start included, gave:

| 64 MB from each sender, all at once | Seconds |
|---|---|
| 8 relays to the leader, one connection each, at 2, 80, 140 and 200 ms | 0.4, 2.3, 4.2, 5.8 |
| The same with 8 connections each | 0.5, 1.1, 1.7, 2.0 |
| The leader to a relay in each site, with 8 connections each | 3.5 |
| 12 or 13 workers to their relay | 1.6 to 2.6; 4.2 at one slow relay |
| Each of a site's 25 workers sends a 25th to each other one (a reduce-scatter) | 0.4 to 0.7 |

A pass over the rows takes about 4 s, so a round's limit is about 10 s through relays, and about 6 s with a reduce-scatter.
