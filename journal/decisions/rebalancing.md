# Rebalancing by progress

Superseded by the backups in [scheduler.md](scheduler.md).

In 0.1.0 one slow disk stretched a 16 s retrain to 65 s, and one starved machine to 152 s, after which its rows were dropped.

## The first policy: balance by projected finish times

Each worker's speed was measured against the median's, and its unfinished splits were moved as soon as it was projected
to finish 15% and 0.3 s after its peers. Recipients passed on their own unloaded splits, which matters with two readers.
In `tests/training/simulation.py` (24 workers in 3 sites, the times of 2.5M x 400 each), as multiples of the undisturbed time:

| Fault | Any worker of the site reads (5.94 s) | Two readers for each file (6.26 s) |
|---|---|---|
| One disk 6 times slower | 1.11 | 1.10 |
| One machine with a twentieth of its CPU | 1.18 | 1.20 |
| One cut off early, or late, in the load | 1.16, 1.20 | 1.37, 1.45 |
| One killed in the last round | 1.11 | 1.35 |
| One cut off in the last round | 1.32 | 1.56 |

**It failed on real processes.** The simulated workers have constant speeds, and real ones do not. Six workers on three
cores, undisturbed, made 6 to over 18 moves in a retrain of 2 to 6 s, many of them on the first report. On separate
machines an undisturbed retrain made 316 moves in round 1 and never finished.

## Silence, late replies and reopening

- **A late reply is not silence.** A worker reports completion before it replies. At first its silence was counted from that
  report into the next round, so one late reply moved 16 splits, whose new owners were late in turn: 26.9 s for 9.6 s.
- **Close or reopen** when splits go to workers that have already answered. Always reopening took 7.65 s for 7.85 s after a
  cut-off in the last round, and 9.57 s for 9.04 s after one late in the load with two readers. That is a tie, and
  reopening repeats every contribution, so the round is closed whenever the coverage allows it.
- **Timeouts grow fourfold** with each reopening that silence caused, since a large pool has new late workers after each.
  Doubling them at every reopening was wrong: under random faults a round was reopened for other causes so often that a
  cut-off worker would have been excluded before its splits were moved.
- **When most readers disconnect at once,** the cause is probably a relay, and their splits stay for 2 s. Otherwise the
  first worker to return would be given them all.

## The second policy: late work stealing

It replaced the first. [pool-on-real-machines.md](../measurements/pool-on-real-machines.md) has the reasons and the measurements.
