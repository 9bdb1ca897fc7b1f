# A pool of 1,000 workers on one machine

`benchmarks/consecutive_hours.py`: 1,000 workers on 8 cores, 4 sites with a relay each, 3 replicas, and 2,000 log-normal
files of 100 features in each hour. Other jobs loaded the machine's other 24 cores unevenly, and the same code took 8 to 32 s
for an undisturbed hour. Counts are therefore better evidence than times. Every model had a gap under 1e-8 and coverage 1.

## Suspicion assumed that a healthy process runs within a second

| Version | Undisturbed warm hours, s | For a retrain: changes of path | Repeated parts | Backups |
|---|---|---|---|---|
| bd2dd1e | 21, 22 | | | about 100 moves |
| The new scheduler, untouched | 20 to 22 | 8,000 | 8,000 | 6 to 71 |
| Workers at a lower priority | 14 to 22 | 2,200 | 3,000 | 400 to 1,500 |
| And `suspicion_factor` 6.25, on a quiet machine | 7.9, 8.3 | 0 | 0 | 240 to 540 |
| The same with all 32 cores busy | 14 to 32 | 55 | 85 | 370 to 970 |

At first each relay and replica had 1/125 of a core, so the relays really did stall, and workers closed 3,265 connections.
Now the workers' niceness gives them together the weight of one process for each core. That made the hubs punctual, and they
then suspected the starved workers instead. Each suspicion costs messages, which starve the workers further.

A local cluster knows its workers for each core, so it scales the report interval and every suspicion by one factor. Scaling
by the report interval alone would also have slowed detection on 4,000 real machines. Measuring the workers' delays
would also serve an overloaded deployment, and was not built.

**Backups remain too many in round 1:** 10 to 40% of the splits. The guess was that a first progress report, which includes
fixed costs, extrapolates too far. Ignoring it gave 160 to 970 backups, so that was reverted. The last row of the table has it.

## A slow leader kept its lease

A leader that ran for 10 ms in every 200 renewed on time, and its hour took 56 s instead of 14.

The first remedy resigned from the event loop when timers were late 75% of the time, after asking a peer for its workers. It
failed both ways. The slow leader never resigned (36 s), presumably because the request timed out. And on the busy machine it deposed
a healthy leader in three of four consecutive hours.

Now the lease's own thread skips renewals while the process gets under a tenth of a core. A busy process is not starved, because
its CPU time counts. After each term that ends so, the replica's next term is exempt for twice as long.
In one trial the successor was elected after 2.2 s, and the hour took 26 s, against 22 to 30 s for its neighbours.

## Capacity and balance

`benchmarks/pool_capacity.py`, six workers of one thread, three runs each.

| Files | Bytes read | Reported | The busiest worker holds |
|---|---|---|---|
| Five equal ones, one row group each | 1.00 (1.40 before) | 1.00 | |
| The same with ten row groups | 1.02 to 1.09 | 1.01 to 1.08 | |
| Zipf, large, one row group | 1.33 to 1.67 | 1.33 to 1.66 | 1.10 to 1.13 |
| Zipf, large, many | 1.07 to 1.11 | 1.06 to 1.10 | 1.05 to 1.14 |
| Zipf, small, one row group | 1.16 | 1.00 | 1.03 |
| Zipf, small, many | 1.27 to 1.45 | 1.07 to 1.22 | 1.04, 1.17, 1.22 |

Five files are exactly 1.2 shares each, the limit above which a row group is cut, and two were a few bytes larger. Each part of
a cut row group still reads all of it. Reading only its pages would be the real remedy.

With 6, then 4, then 8 workers, all 54 hours were complete, half of them with a window. The last hour of each phase took
1.58, 1.83 and 1.49 s; 0.63, 0.78 and 0.52 s; and 0.67, 0.60 and 0.40 s. With a window: 0.98, 1.18 and 0.48 s; 0.41, 0.51 and
0.45 s; and 0.31, 0.26 and 0.33 s. These hours are too short, against the noise, to show proportionality.

With 2 GB at 5x the memory limit, the peak was 135 to 153 MB above the limit. One worker's round took 1.8x to 2.6x a plain read
from the page cache, and 0.5x, 1.4x and 2.4x one from a shared disk. Four workers, in one run, took 1.8x and 1.6x, which is
1.2x and 0.9x pyarrow's time.

## Capacity on reserved cores

The same benchmark on 9 cores of its own, while other jobs kept the machine's load average at 69 to 86. All 54 hours were complete.
Seconds for the third hour of each phase, three runs:

| Window | 6 workers | 4 workers | 8 workers |
|---|---|---|---|
| 1 | 0.32, 0.40, 0.41 | 0.36, 0.47, 0.39 | 0.28, 0.34, 0.29 |
| 3 | 0.27, 0.30, 0.23 | 0.30, 0.27, 0.29 | 0.19, 0.23, 0.22 |

Doubling the pool gave 1.2x to 1.6x, and in two of six runs 4 workers were faster than 6. The time falls with the capacity, but
these hours are still too short to show proportionality.

With 2 GB at 5x the limit of four workers, a round took 1.16x, 1.19x and 1.06x a plain read from the disk (0.91, 0.91 and 1.07 s),
and 1.38x, 1.59x and 1.85x one from the page cache. The peak was 133 to 160 MB above the limit.

## Pinned workers and longer hours

Each worker had one core, and each hour 12M x 100 rows, drawn anew from 40 files. One of three workers was killed 1 s into a
retrain, and two joined later. All 52 hours were complete. The load average was about 34, and fell to 21 in the last run.

| Warm hours with 3 workers, s | The kill | With 2 | With 4 |
|---|---|---|---|
| 2.86, 2.65, 2.47 | 4.51 | 3.55, 3.61, 3.12, 3.04 | 3.48, 2.84, 1.90, 1.94 |
| 2.95, 2.33, 2.37 | 3.34 | 3.41, 3.63, 3.99, 2.99 | 3.49, 2.40, 2.06, 1.97 |
| 2.73, 2.36, 2.09 | 4.08 | 3.42, 3.19, 3.08, 3.12 | 3.20, 2.77, 1.88, 1.98 |
| 2.74, 2.26, 2.41 | 4.41 | 4.20, 3.78, 3.57, 3.69 | 3.05, 2.15, 1.79, 1.84 |

Doubling gave 1.5x to 2.0x, from the third hour on: new workers first fault in their pages. With Zipf-sized files, the busiest of
six workers held 1.03 to 1.09 times the mean. It read up to 1.50 times the mean where a row group was cut.

## 20,000 files

`benchmarks/file_count_growth.py`: 2M x 20 rows, four workers, three replicas. KB for a warm retrain, three runs each.

| | 80 files | 20,000 files |
|---|---|---|
| Written to etcd | 4.6, 4.6, 4.6 | 8.3, 8.6, 8.6 |
| To the workers before round 1 | 10.6 | 1,147 |
| Round 1, both directions | 18, 18, 18 | 164, 140, 141 |
| Round 2, both directions | 20.2, 20.2, 20.2 | 21.1, 20.7, 21.4 |

The retrain took 11 to 12 s instead of 0.3 s, and an idle cluster writes 0.28 KB/s, which explains 3.2 KB of the 3.9. Each file is
named once, in 57 bytes. Round 1 adds progress reports, and the names in 2 to 6 backups: without backups it took 80 KB.

## Not shown

The longest run on the final lease had 15 warm hours, not 100: a median of 21 s, and a slowest hour of 32 s, which had no fault.
A frozen leader was not reached. `train --workers 1000` took 47 s, after a first run that was stopped at 80 s for an unknown cause.
