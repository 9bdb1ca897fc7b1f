# Assigning splits to a pool

Superseded by the work queue in [scheduler.md](scheduler.md).

The first assignment sets the load time, which is over half of a warm retrain. It has to be balanced, to keep what the
workers have cached, and to need no footer: at 20,000 files, reading those would take longer than the retrain.

## Hashing alone does not balance

The busiest worker's bytes over the mean:

| Files | Rendezvous hashing | With division | With bounded load | With both |
|---|---|---|---|---|
| 20,000 equal, 800 workers | 1.64 | 1.64 | 1.00 | 1.00 |
| 20,000 Zipf-sized, 800 workers | 76.7 | 1.81 | 76.3 | 1.002 |
| 200 Zipf-sized, 24 workers | 4.84 | 1.41 | 4.08 | 1.012 |

The bound is each worker's fair share, with no slack. Splits are placed largest first, and a local search then repairs
what the bound could not, which matters where a file has only two readers. The hash is kept because it mixes a site's
rows and is stable: removing one of 40 workers changes 80 of 1,000 owners, where 25 is the least possible.

Planning takes 0.35 to 0.39 s for 20,000 files on 800 workers. From the last inventory to the last allocation, the
state machine takes 0.7 s for equal files and 1.1 s for Zipf-sized ones. For 4,000 workers it took 4.6 s with 16 splits
for each; a budget of 25,000 splits brought that to 2.9 s. Most of the rest is the 160 million hashes.

## How finely to divide

A part of a file decodes every row group that it overlaps, so files are divided only for two reasons.

- **Balance.** The planner tries whole shares, then halves, quarters and eighths, and stops at a ratio of 1.15.
- **Failures.** A lost worker's share can be spread only as finely as it is cut. Parts for this purpose are at least 64 MiB.

Simulated seconds for 24 workers in 3 sites, with the times of 2.5M x 400 each, undisturbed and with one killed while loading:

| Splits for each worker | Any worker of the site reads | Two readers for each file |
|---|---|---|
| 4 | 5.94, 7.24 | 6.68, 8.17 |
| 8 | 5.94, 7.24 | 6.59, 7.93 |
| 16 | 5.94, 6.91 | 6.26, 8.15 |
| 32 | 5.94, 6.75 | 6.10, 8.32 |

16 has most of the gain. The simulation does not model row groups, so it flatters the finer divisions.

## Caches and windows

A cached split stays with its holder up to 1.15 times the holder's share, and keeps its division. Each snapshot is
spread by itself. Balancing only the totals would give the new hour to whoever lost most with the oldest one, and that
worker's disk would set the time. Over 26 consecutive hours of a 24-hour window, with 1 to 150 files an hour, no worker
read more than 1.2 times its share of the new hour.

The bound on cached splits is what makes a doubled pool useful at once. It costs the new workers one cold load.

## Capacity

Shares follow the thread counts, limited by memory when the data would not fit. A speed measured in the last retrain is
not used: it would move cached splits on evidence that is an hour old, and a slow machine shows within the load anyway
(see [rebalancing](rebalancing.md)). This was decided by argument, not measured.
