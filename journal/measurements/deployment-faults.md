# Faults on separate machines

## Problem

On one machine a killed process leaves its page cache behind, so no local test shows that an acknowledged version was
fsynced. Partitions, clock skew and full disks were only simulated.

## Method

Commit 8a65ffd on nine virtual machines (2 vCPU, AMD EPYC) in three sites, with round trips of 80, 140 and 200 ms and
TLS. Traffic is tunnelled, and speeds vary between machines. A deployment with 3 replicas and one with 5 shared the
machines, so each fault hit both. Each retrained 12 Zipf-sized shards continuously. `benchmarks/deployment/versions.py`
read every replica with plain HTTPS from a machine that no fault touched. A power loss discarded the writes that had not
been fsynced. Each fault was injected once unless the table says otherwise.

| Fault | 3 replicas | 5 replicas |
|---|---|---|
| Power loss on all replicas, 4 times; twice after each replica was killed on confirming a version. Restart to the next new version | 9.5, 6.1, 7.1, 6.1 s | 5.3, 5.6, 5.7, 5.7 s |
| The same, restart until the last replica answers | 9.9, 11.5, 8.4, 8.9 s | 12.3, 14.3, 9.9, 23.0 s |
| A site's replicas cut off for 15 s, two-way once and one-way twice | Commits continued | Commits continued |
| A site with its workers cut off for 15 s, two-way and one-way | No commit until the heal: over 10% of the rows were absent | The same |
| Heal until the cut-off replica answers | 1.7 to 2.7 s | 1.3 to 2.3 s |
| Longest read gap on the other replicas, including the reader's 2.5 s timeout | 3.5 s | 3.6 s |
| Clocks set by -30 min to +2 h, two replicas restarted meanwhile, then set back | Commits continued | Commits continued |
| One replica's disk full for 20 s | Commits continued; that replica refused reads for 10 s | The same |
| Every disk full for 20 s. Space freed to the next new version | 2.1 s | 1.0 s |
| A replica's machine destroyed and replaced by an empty one. Start until ready | 36 s | 14 s |

| Check | 3 replicas | 5 replicas |
|---|---|---|
| Retrains published, of those that finished | 104 of 104 | 120 of 120 |
| Reads; distinct versions seen | 4,222; 424 | 10,973; 489 |
| Stale reads, changed versions, versions missing on any replica at the end | 0 | 0 |
| `audit` on each replica's disk | Passed | Passed |

## What went wrong

- The first final check reported all 386 versions as missing on the replaced replica of three. It was still copying the
  archive and answered 503, which the check counts as missing. Once it was ready, it served them all. The copy was slow
  because of round trips; see [wide-area latency](wide-area-latency.md).
- `kill-after-save` left the last replica waiting for a version that the others could no longer commit, so power was cut
  up to 14 s after the kills. The other two power losses hit running replicas, 1.9 to 5.5 s after the reader's last new version.
- After a restart of all replicas, those outside the first quorum rejoin one at a time, about 5 s each at these round
  trips. That is the 23 s above. A majority serves meanwhile, so it was left as it is.
