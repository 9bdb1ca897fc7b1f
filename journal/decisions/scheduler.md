# A work queue and backups instead of rebalancing

## The problem

On 200 machines, two of three retrains with several faults had not finished after two minutes
([the reproduction](rebalancing-livelock.md)). A move took finished work away, and was decided from speeds that moves
change. That was the third policy with this shape, so the mechanism was replaced. The old one is in
`experiments/rebalancing/`.

Separately, every retrain rediscovered every file, in each worker and on the leader's event loop: 17 s before the first
request for a window of 76,800 files.

## The mechanism

- A snapshot's files become an immutable table of splits, which the leader keeps across retrains and stores once by digest.
- Splits that nobody has in memory wait in a queue. A worker gets half its share at once, and is then kept 256 MiB for
  each thread ahead of its reads.
- A worker sends a *part* whenever it has nothing left. Idle workers repeat a suspected worker's splits, one to a part.
- Primaries change only between rounds.

## Decisions, and the options that lost

**One scheduler, with a clock for each site.** The plan was one scheduler for each site. Files that every site can read (one
root, or Spark's null partition) would then need an arbiter between schedulers. What has to be local to a site is the
judgement of lateness, and that is one dictionary.

**Workers say what they have cached; the leader does not remember it.** Remembering saves one round trip (0.2 s) on shared
storage. But evictions by another model's retrain make the memory wrong, and a new leader needs the reports anyway, so there
would be two paths, of which the rare one is the one that matters. An inventory is one 64-bit key for each cached split,
and a digest for each unchanged snapshot on a worker's own disk.

**A table never changes; other files make another table.** The old table appended, retired and divided records while
rounds ran. Now a late shard, a packed split with one bad file, or a summary that belongs to replaced files all have one
remedy: plan again, and restart the optimizer at its best point. Keys do not depend on the table, so nothing is read again.

**The state machine runs in a thread.** The alternative was to cut each loop over files into slices of 200 ms. A thread with
a switch interval of 1 ms needs no such care in any loop.

**In a pooled round, every part has its Hessian.** The plan gave Hessians only to first primary parts. Standard errors and the
Newton fallback need the Hessian of all rows, and with 2% of 800 replies late, no round would ever have had it.

**A covered split may be omitted by its primary.** This was not planned. Without it, a worker that is 20x slow and is the only
live reader of one file must first finish the 12 splits that it was dealt: 41 s, for work that backups had already done. The
worker omits a covered split only if it has evaluated none of its rows, so no scan restarts.

**The first deal uses augmenting paths.** With two copies and four new files for each worker, as in a window, one file too
many is 1.25x a share. Nothing has been sent at that point, so a choice can still be revised.

**Lateness uses the worker's own last two reports.** With a fixed delay after the median alone, a healthy worker that is
0.5 s behind has all 25 of its splits read again. The extrapolation only decides whether to start backups, which take nothing
away, so it closes no feedback loop.

## What the simulation found

`tests/training/scenarios.py` drives the real state machine and real sessions. Its first 300 seeds broke no invariant, but 17
retrains ended later than two undisturbed times after their last fault.

| Cause | Example | Remedy |
|---|---|---|
| A worker pulled 1.9 shares while its peers were frozen, and streamed in every later round, because a streaming primary got no backups | 7 s a round instead of 0.5 | The exemption is gone. A worker that is a little late gets backups of its unfinished splits from workers with room; one that is far behind gets all |
| The same with two workers, where the overloaded one is the median (1 of the next 600 seeds) | 4.8 s a round | Between rounds, what exceeds a worker's memory returns to the queue if another reader has room. It would be read again anyway |
| The first deal divided half the data among the few workers that had answered | 1.8 shares | It is divided by all connected workers |
| A restarted worker is a new process: no rows, and pages that fault in 3x more slowly | 13 s for a sole reader | None is possible. Such trials are compared with an undisturbed cold retrain, and counted separately |

The same change cut the backups of a healthy first round from 0.8 to 1.2 for each worker (200 workers) to 0.1 to 0.4 (104).

## Speculation over absent splits against plain waiting

104 simulated workers, two copies, two seeds; seconds, against 7.0 and 6.7 undisturbed.

| Both readers of some files are | Speculation | Waiting |
|---|---|---|
| 3x slow | 7.2, 7.7 | 7.2, 7.7 |
| 20x slow | 14.3, 13.9 | 11.9, 13.9 |
| delayed in 70% of their replies | 8.5, 9.5 | 8.5, 9.5 |
| frozen for 5 s | 9.9, 10.5 | 10.7, 10.6 |

The guess was that speculation would clearly lose. With two copies it is a draw, because backups and repeats settle nearly
every absence first. It stays for two reasons: a shard with one reader has no backup, and recorded rounds need its formula
to replay, so removing it would delete only the decision to close early.

## What porting the older tests found

- A relay put a part into a sum twice if its `overlapping_sum` rejection arrived twice. The leader refuses such a sum with two
  more of those rejections. A part now enters a pending sum once.
- A worker discarded its listing when a new leader resumed the retrain, so a storage outage at that moment withdrew splits
  that were in memory. The listing now lasts for the retrain.
- Machines whose speed varies read 1.3% and 3.9% more than the data in two of three seeds. The old limit was 1%.

Primaries now also change within a round, by [handovers](elastic-pool.md).
