# 100 consecutive hours on 1,000 workers

The goal: with a random fault in every third hour, the slowest retrain takes at most twice the median. **It is missed.**

`python -m benchmarks.consecutive_hours` ran on an idle machine of 32 EPYC cores: 1,000 workers, 4 sites with a relay each, and
3 replicas. An hour has 2,000 log-normal files, with about 500,000 rows of 100 features; the seed is 1. A local cluster differs
from a deployment in three settings: a lease of 2 s instead of 1.5, a Raft election timeout of 0.5 s instead of 0.6, and here a
`suspicion_factor` of 1.56.

## The first run: one hour took 123 s

In hour 78 the leader was frozen between the client's probe of `/readyz` and the response to its POST. The client waited for its
write timeout of 120 s, and the retrain then took 3 s. The assumption was that a replica which has just answered will answer the
write too. The next slowest warm hours took 6.19, 5.29 and 5.27 s, each with a slow leader. The run's time limit ended it after hour 87.

A shorter timeout would fail a submission that lists many files. The client now probes `/healthz` every 0.25 s while a write is
outstanding, and tries the next replica when a probe times out. Each attempt carries the same revision, so the abandoned one
cannot undo a later change. Hour 78 then took 4.46 s. Whether the freeze hit the same interval again is unknown, so a test in
`tests/client` forces it.

## The second run

The median was 2.68 s and the slowest hour 8.64 s: a ratio of 3.22. Every model had coverage 1, and the largest gap, computed
from the source arrays, was 8.0e-10. The cold hour before the hundred took 13.3 s (8.3 s in the first run).

| Fault | Hours | Median, s | Slowest, s |
|---|---|---|---|
| None | 67 | 2.62 | 4.64 |
| A worker killed | 5 | 2.53 | 3.83 |
| A worker frozen | 6 | 3.39 | 4.17 |
| A worker 20 times slower | 6 | 2.60 | 3.04 |
| The leader killed | 5 | 3.57 | 4.52 |
| The leader frozen | 5 | 4.50 | 5.76 |
| The leader 20 times slower | 6 | 5.19 | 8.64 |

Four hours exceeded twice the median: 5.47, 5.62, 5.76 and 8.64 s, each with a frozen or slow leader. The slowest was hour 9,
which took 6.19 s in the first run and 5.63 s in a trial of nine hours. Undisturbed hours near it took up to 4.6 s, and the virtual
cores waited 207 s for their host during the run, so some of that is probably noise.

## The limit

A frozen leader costs the lease of 2 s, the new leader's start and the interrupted round. A slow one costs another 0.67 s, until
it stops renewing. That is as much as a whole retrain of this size, and does not shrink with the rows.

Two remedies were not tried. A shorter lease, or a starved leader that resigns instead of letting its lease expire, would each
depose a healthy leader sooner on a busy machine; see [the pool on one machine](pool-on-one-machine.md). Larger hours were not measured.
