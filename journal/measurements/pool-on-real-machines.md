# The worker pool on 24 machines

The work stealing measured here is superseded by the backups in [scheduler.md](../decisions/scheduler.md).

## Question

Does one slow or lost machine cost no data and at most 1.5 times the undisturbed time? In 0.1.0 a slow disk cost 4 times,
a starved CPU 9 times, and a lost machine its rows. The simulation said that the pool met the target.

## Method

`benchmarks/deployment`, on 27 virtual machines (AMD EPYC): 24 workers with 2 vCPU and 8 GB, and 3 machines with 4 vCPU, each
with a replica and a relay. Three sites had round trips of 80, 120 and 160 ms, 100 Mbit/s for each machine between sites,
1,500-byte packets and TLS. Traffic is tunnelled. The slowest machine loaded in 1.8 times the median's time, and the
fastest, which was replaced before the final runs, in about a third of it.

Each worker machine has 25 files of 100,000 x 400 regional rows (3.27 GB), and the second copies of 25 more from the 7
others of its site. The coordinators see only manifests. Settings are the defaults. The snapshots alternate between two
generated hours under new file names, and block I/O counters confirm that every retrain read its rows from the virtual disks,
which the hosts probably cache. A window has 24 hours of 4 files for each machine, 2.5M rows in all.

The time runs from the POST until a client has read the published model. Up to step 2 below, that client first waited for the
retrain's status, as in 0.1.0's figures; afterwards it long-polls the model, as a server does. **About 0.4 s of the gain
in step 3 is that change of method.** The final runs' gaps come from a float64 gradient over all 60 million rows that shares
no code with the product. The earlier runs were not checked. In the rounds, g is gradient, d determinantal and p pooled.

## Results

Commit `725c74c`. Ratios are to the median undisturbed time of the same data. Every model has coverage 1. Each fault hit a
different site in each run.

| Retrain | Seconds | Ratios | Rounds | Largest gap | Target | Met |
|---|---|---|---|---|---|---|
| Cold, on new workers (once) | 25.7 | | gppppp | 4e-10 | 25 s at 800 machines | **no** |
| Warm, undisturbed | 9.0, 9.3, 9.3 | | gddd | 9e-13 | 10 s at 800 machines | at 24 |
| One disk at 55 MiB/s | 11.5, 10.2, 10.5 | 1.24, 1.10, 1.13 | gddd | 9e-13 | 1.5, goal 1.2 | yes |
| One worker stopped for 95 ms of every 100 | 10.5, 10.2, 11.6 | 1.13, 1.10, 1.25 | gddd | 9e-13 | the same | yes |
| One cut off after 5 to 11% of its load | 10.2, 9.9, 10.7 | 1.10, 1.06, 1.15 | gddd | 1e-12 | the same | yes |
| One cut off after at least 43, 61 and 80% | 10.4, 9.7, 12.0 | 1.12, 1.04, 1.29 | gddd | 1e-12 | the same | yes |
| One killed on receiving round 4, the last | 11.9, 11.9, 13.3 | 1.28, 1.28, 1.43 | gdddd | 9e-13 | the same | yes |
| The next hour, with that worker just restarted | 10.2, 10.3, 11.2 | 1.10, 1.11, 1.20 | gddd | 9e-13 | | |
| Every disk at 250 MiB/s (12.5 s of reading) | 18.6, 17.3, 16.6 | | gddd | 1e-12 | 16.5 s | **no** |
| Window of 24 hours, cold (once) | 17.9 | | gppppg | 2e-11 | | |
| The same with one new hour: time | 5.2, 5.0, 5.0 | | gddd | 2e-13 | 4 s | **no** |
| The same: bytes that each worker read | 0.14 GB | 1.00 of its share | | | 1.2 | yes |

In the first run at 250 MiB/s, one worker had recently restarted. In the third, the load took 12.1 s, so the cap probably ended
just before it did; do not rely on that figure.

Commit `f932414`, where two of the 24 machines hold the rows of a fourth region:

| Retrain | Seconds | Ratios | Rounds | Largest gap | Target | Met |
|---|---|---|---|---|---|---|
| Cold, on new workers (once) | 26.9 | | gpppppg | 2e-11 | | |
| Warm, undisturbed | 8.8, 8.9, 10.2 | | gpg, gpg, gdddd | 3e-10 | | |
| Those two workers 20 times slower | 10.5, 9.3, 10.7 | 1.18, 1.04, 1.20 | gdddd, gddd, gdddd | 2e-10 | 1.5 | yes |
| One of them slow, one worker dead, 2% of replies delayed by 60 s, the leader stopped in round 2 | 15.1, 40.5, unknown | | gpgg, gddd | 3e-10 | 15 s at 800 machines | **no** |

The last row was a rehearsal of the scripts, and found a fault in them: in the second run the new leader stopped itself too,
so two of three replicas were down for 8 s and more. That is fixed, but was not measured again. The third run was cut short by the
timeout of the command that ran it.

## What failed, in order

**1. The first rebalancing policy never finished** (commit `06ab495`). Cold took 41.1 s. The first warm retrain, with no
fault, moved 316 splits in round 1 and was still in round 2 after 91 s; the next one's first two rounds took 12.6 and 8.7 s. Workers read
up to 19 GB each. At least six were killed for lack of memory, and two machines stopped answering. The policy
([rebalancing.md](../decisions/rebalancing.md)) moved splits on the first reports, and the moves fed back on themselves:

- Taking a split that a worker has begun restarts its scan, so it looked slower and lost more.
- A recipient loads into new pages, up to 5 times more slowly than into recycled ones, so it looked slow in turn.
- A report that named an older allocation was ignored, and allocations changed faster than the round trip.
- After a reopening most workers answered from their caches in 50 ms, which made every other one look 30 times slower.

**2. Late work stealing** (`cd85217`). A projection is trusted for 1 s only. A worker that is within 1 s of finishing takes
unread splits that their owner will not begin within 0.5 s, up to 1.25 times its first allocation. Stealing late loses
nothing, since the thief would not have reached those splits earlier. Only a worker that is over 4 times slower than the median
for 1 s is drained of its loaded splits too; the slowest sound machine stayed under 2. Seconds, one run each unless listed:

| Cold | Warm | Disk | CPU | Cut off | Killed | All disks at 250 MiB/s | Window: cold; one new hour |
|---|---|---|---|---|---|---|---|
| 32.6 | 13.4, 12.1, 13.1 | 14.0 | 11.7 | 14.8 | 14.8 | 20.1 | 25.7; 7.3, 7.2, 7.0 |

The ratios held, but the warm time and the window did not. The busiest worker read 1.83, 1.56 and 1.36 times the mean of a
window's new hour, because the next assignment took back what had been stolen. One sound worker was drained, after a steal
had restarted its scan; progress now never decreases within a request.

**3. The fixed costs** (`f58a42a`): warm 9.4, 9.5, 9.5 s; window 18.2 s cold, then 4.9, 5.0, 5.0 s. The changes were deployed
together, and each one's gain is read from its own stage of the report:

| Change | Stage | Before | After |
|---|---|---|---|
| The leader reads neither the input that it has just saved nor, twice, its own log's head | POST to assignment | 0.9 to 1.0 s | 0.4 s |
| With 20 workers or more, the Hessian's sample is 0.4 times as large | Round 2 | 2.6 to 2.9 s | 1.5 to 1.7 s |
| An idle worker faults in spare pages for 25% more rows | Round 1 | 7.2, 5.7, 6.5 s | 5.5, 5.5, 5.4 s |
| A worker keeps cached splits up to 1.35 times its share, unless another reader is new | Window's busiest reader | 1.36 to 1.83 | 1.25 |

The smaller sample proves less curvature. The warm retrain's rounds did not change, but the window needs a fourth (0.65 s),
and the cold retrain's last round is pooled (0.4 s more). A bound of 1.35 for every worker failed the test of a doubled pool.

**4. Moves ignored memory.** That commit's cold retrain took **57.1 s**. One machine happened to restart during round 1, and a fast peer got
41 splits where 37 fit, so it streamed in every round. Recipients that were loading into new pages were drained in turn: 321
splits moved. Now a split beyond a worker's memory costs five loads, a thief stays within its memory, and loads after the first
request are allowed 4 times the time before they count against a worker. The next cold retrain, with one machine lost
beforehand, took 26.0 s. A restart during a cold load was not repeated.

**5. Four files cannot be levelled by single moves.** With two readers for each file, some worker kept five files while all
its neighbours had four. Augmenting paths brought the window's busiest reader from 1.25 to 1.00.

**Wrong guesses.** Stealing alone was expected to suffice where readers form a ring. In the simulation, a late cut-off then
took 1.56 times the undisturbed time, since both neighbours reach the splits that others can read before anyone is idle.
Stealing loaded splits changed nothing, and shedding them at the first report gave 1.54. Shedding before the request gave 1.44.

## What remains

- **The window takes 5 s, not 4.** Of that, 1.3 s pass before the first request, 1.2 s go to a Hessian of rows that are 96%
  unchanged, and four exchanges and the last commit take 0.45 to 0.7 s each. Hessians cached for each hour would save about 1.2 s with the fourth round.
- **At 250 MiB/s the overhead is 4.8 s or more, not 4.** The cores idle during the load. A Hessian computed then would save 0.6 s.
- **A kill in the last round costs 2 to 3 s,** in which the recipients load 3 or 4 files each, beyond their spare pages if
  they have stolen too.
- **A cold start spends 16 to 20 CPU seconds on each worker in page faults.**
- **Memory beyond the limit is unexplained.** In steps 1 and 4, workers that were given more than their 6,027 MiB limit reached
  7,272 MiB, or were killed. Streaming with cancelled loads and aborted gradient scans on one machine stayed within 480 MiB of
  the limit. Hessian rounds were not tried there. In the final runs the peak was 6,387 MiB.
- **Planning for 800 workers with two readers for each file** took 0.75 s for 20,000 files, and 2.8 s for a window of
  76,800, on one machine. With 24 workers it is 0.06 s.
