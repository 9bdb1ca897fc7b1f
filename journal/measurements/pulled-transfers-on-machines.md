# Pulled transfers and real files on separate machines

## Questions

Written before any machine was started.

1. Does the id model of 2 billion rows finish on 100 workers with pulled transfers, and what limits a round then? Release 0.5.1 saved one round in 600 s,
   although its fixes had passed on one machine. The vectors of 100 workers do not fit in one machine's memory at full size, and loopback has no TCP window of 200 ms.
2. Does the main job give the right model on Spark-like files with nulls, from separate disks, and how long does a worker of that size take? A rehearsal of 17 machines answers this, and checks the scripts.
3. That rehearsal left its gaps unchecked, and found a bug. Does the same run on the final code give the right model, without a profile?

## Method

`benchmarks/deployment`, seed 31, with TLS, hashes in the manifests and default settings. Four sites were 80 to 200 ms apart. Workers had 2 vCPUs and 8 GB, and each file was on two of them.
Traffic was tunnelled on the machines' own cores, and the processors differed by a factor of 2: 87 to 180 float32 GFLOPS, and 11 to 27 GB/s from memory.
Every machine's counters were sampled ten times a second. Each figure is one run.

## 1. The id model

2 billion rows with 13 numeric and 26 id columns, and 16,085,095 ids, on 100 workers. The 8 relays and 5 replicas had 4 vCPUs. Both runs used the same machines and files.

| Cold retrain | Seconds | Rounds | Independent gap | Peak GB: worker, relay, replica |
|---|---|---|---|---|
| [Release 0.5.1](full-size-0.5.1.md), on other machines | One round in 600 | | | Relays grew by 5 to 9 |
| `220587b4`: pulled transfers and striped replication | 667 | 26 | 5.6e-7 | 8.1, 6.8, 5.5, including a part of the warm hour |
| `898978ad`: also the four changes below | **526** | 26 | 5.6e-7 | 6.4, 2.2, 4.8 |

The target is 300 s cold. **The collapse is gone:** the workers' interfaces sent 1.01 to 1.02 times the bytes of their sums in every round, in 100 to 128 parts.
A warm hour at `220587b4` saved 7 rounds in 272 s, and was then stopped. The loss of a rack was not run.

The second run has 8 connections from the leader's own site too, retains the hubs' heap, sends a request's vectors before it saves a round's, and packs remainders in a byte.
Their gains were not separated on these machines. Together they took rounds 4 to 10 from 23 to 27 s down to 16 to 18 s, and rounds 16 to 24 from 13 to 15 s down to 11 to 13 s.

### Where the 526 s go

Times are seconds from a round's request. The shares are of the workers' processor time in the whole round, and none waited for a disk.

| Rounds | Each | Answered: half, 90%, last | Computing | System | Idle | Workers send, GiB | The leader: cores; GiB in, out |
|---|---|---|---|---|---|---|---|
| 1: load and count the ids | 50 | 17.7, 19.1, 22.6 | 20% | 16% | 63% | 15.7 | 1.3; 2.0, 1.7 |
| 2: the fields' structure | 41 | 11.0, 17.1, 19.2 | 14% | 9% | 77% | 16.8 | 1.7; 2.4, 3.5 |
| 3 to 10: gradient and curvature. Round 6 | 17 | 5.1, 6.2, 8.0 | 23% | 6% | 70% | 9.1 | 2.1; 1.6, 1.7 |
| 12 and 15. Round 12 | 62 | 35.1, 41.5, 54.3 | 50% | 5% | 44% | 9.8 | 1.2; 3.1, 0.8 |
| The 14 others: a gradient. Round 19 | 12 | 3.3, 4.4, 5.5 | 18% | 6% | 74% | 4.0 | 2.1; 0.8, 1.3 |

[Plain TCP](full-size-0.5.1.md) puts the limit of a gradient round at 10 s through relays, and 6 s with a reduce-scatter. So such a round takes 1.2 times the former, and 2 times the latter.

- **The workers wait for the sums.** Half of a gradient round passes after the last answer, while the sums go to the relays and then to the leader, one hop after the other.
  The leader receives 150 to 500 MB/s on one thread, which spends its time in TLS and the kernel. Sums that stream by range of keys would overlap the hops, and one sum for each site would halve the leader's bytes.
- **The optimizer matters more than the transport now.** Four rounds take 208 s: the first two, and two in which every worker computes for over 30 s. Eight more send the curvature beside the gradient.
  Even at the limit of 6 s, the other 22 would take 132 s.
- **The long tails** from 90% to the last answer are about 1 s in a gradient round, and 12 s in rounds 12 and 15. Their cause was not examined.
- **A warm hour overfills the workers.** Their limit is about 6.4 GB, and the first run peaked at 8.1 GB. That was before a reference cycle that kept old vectors was removed.
- Connections changed to a standby path 456 times without a fault. Few of those changes moved an answer.

## 2. The main job on real files

A rehearsal at `1ba1f478`: 8 workers with 2.5 million rows x 400 each on average, as `file_layout=spark-nulls,files=10,sizes=zipf`, with `missing = "indicator"`.
The cold hour took 29.2 s, and three warm ones 12.3, 11.9 and 11.5 s. **Their gaps are unchecked,** because the replicas were stopped before every machine had read the models.

It found what no test on one machine had: with regional rows, every warm hour failed to confirm the [reused encoding](../decisions/encoding-reuse.md), and profiled for 3.5 s only to keep it.
That is fixed. In the warm hour of 11.9 s, loading and the profile ended at 6.4, 6.5 and 6.7 s, and each of two rounds with a Hessian took 1.7 to 2 s.

The same deployment at `a9b797e1` ran on slower machines, whose median memory bandwidth was 13.6 GB/s, against 32. So the two runs do not measure the fix.

| Hour | Seconds | Rounds | Gap |
|---|---|---|---|
| Cold | 105.7 | 13 | 4.5e-14 |
| Warm | 15.0, 11.6, 12.7 | 4 | at most 9.3e-11 |

No warm hour had a profile, and each read every byte once. In the cold hour one worker, with 1.5 times the mean load, filled its memory, so the retrain used a pilot and summaries.
The profile ended at 7 s and round 1 at 49 s. Eleven pooled rounds and one gradient round took the other 56 s. **Why round 1 took 42 s was not examined.**

The warm hour of 11.6 s had its splits allocated at 0.8 s, and ended 1.0 s after the last answer. Workers computed for 54% of it, and were idle for 40%.

| Round | The first, median and last answer, s |
|---|---|
| 1 | 3.08, 3.87, 4.17 |
| 2 | 6.34, 6.88, 6.96 |
| 3 | 7.72, 7.90, 7.93 |
| 4 | 10.24, 10.55, 10.60 |

Rounds 2 and 4 had a Hessian, and took about 2.5 s each. Together they now take longer than the load.
