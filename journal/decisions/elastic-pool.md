# Handovers within a round

## The problem

Primaries changed only between rounds. That suits a load of 4 s, but at 100 MB/s round 1 is nearly the whole retrain, and
machines come and go during it. Twelve workers read from a loopback store whose links load a share in 12 s. On 0.4.0:

| Event | Seconds | Cause |
|---|---|---|
| None | 14.6 | |
| Half get SIGTERM at 10 s | 28.4 | They exited in 0.12 s, and a part counts only whole |
| Half get SIGKILL at 10 s | 32.2 | Backups start one to a thread; four survivors read 160 to 174 MB, and two 70 |
| One starts alone, and eleven follow 10 s later | 38.0 | A dealt split could not be taken back |

## The mechanism

One rule serves all three: a split gets a *successor*, which loads it after its own splits, and becomes the primary only when
that takes no work from a connected worker. [The design](../../docs/design.md#handovers) has the conditions.

**The worker decides a release.** The leader's view is 0.2 s old, and a part cannot drop rows that it has summed. So the leader
recalls, and the worker answers whether it has evaluated any row. Unlike the policy that [livelocked](rebalancing-livelock.md),
no scan restarts, only idle workers receive, and a request recalls a split from a worker once.

**A lost worker keeps its splits until a successor is idle.** Queuing them at the disconnection is simpler, but a relay's restart
would then restart every scan of its site. This was reasoned, not measured. A worker that returns later recalls its splits.

**A leaving worker finishes what it has read over a quarter of.** The plan was to hand over everything unfinished. A worker reads up
to 16 remote splits at once, so late in a short load few are finished and most are nearly so. For the same reason, "unread" means
at most a quarter read. Other shares were not tried.

**A preload waits for the worker's own splits.** The pipeline's priority governs threads, not the link.

**Memory limits a share only while the pool has enough.** Beyond that, all workers should finish their read together.

A smaller first deal was not tried: the prefetch of 384 MiB a thread alone exceeds a share in these runs.

## A wrong guess

The first version left the staggered start at 41.3 s (on busy cores), and SIGTERM at 17.4 s. Progress was the cause. It was reported every 8 MiB,
counted receiving as half of a load, and followed only the first file of a packed split, although all arrive at once. Splits
that had nearly arrived looked unread. With steps of 1 MiB, a weight of 0.9 and all files followed together, the times were 30.8 and
14.8 s. The three changes were not timed separately. SIGKILL took 27.7 s, where the links allow 24.

## Results

`python -m benchmarks.single_read --rows 8000000 --memory-ratio 0.1 --read-seconds 12 --cases warm kill terminate-half join`, with
seeds 1 to 3, alternately before and after. Ten workers share 4 cores. Signals come when 85% is read. Every gap was at most 2.4e-9.

| Case | Before, s | After, s | Reads before | Reads after |
|---|---|---|---|---|
| No event | 13.6, 13.6, 14.5 | 13.8, 13.5, 14.8 | 1.08, 1.05, 1.13 | 1.04, 1.00, 1.08 |
| SIGKILL to a tenth | 14.8, 15.2, 15.4 | 15.1, 14.6, 15.1 | 1.09, 1.10, 1.12 | 1.09, 1.09, 1.09 |
| SIGTERM to half, 10 s of notice | 29.7, 26.9, 26.2 | 13.9, 13.6, 15.4 | 1.46, 1.46, 1.43 | 1.09, 1.06, 1.16 |
| Three start, seven join | 40.9, 42.0, 38.4 | 18.0, 20.2, 20.5 | 1.07, 1.21, 1.42 | 1.22, 1.34, 1.31 |

Backups already handled a tenth. After SIGTERM, the successors finish their preloads beyond the publication: 0.44 further reads.

## With smaller splits and the pilot's order

All four were found by the simulation.

| Failure | Cause | Fix |
|---|---|---|
| Joining workers read 1.06 times the data | The first idle worker got the recalls, and those that were idle 20 ms later started backups | A responsive primary gets no backup while a recall is pending |
| With two copies, a cut-off worker cost 1.56 to 1.59 times the undisturbed time | The interleaved order of the queue | Splits with several copies keep the path order, so their pilot gets no cross-section in time |
| A worker that is 20 times slower cost 1.5003 times the undisturbed time | It kept its last split, of which less than the whole was outstanding | A slow primary's nearly finished split is backed up too |
| The simulation of 73 GB for each worker took over 300 s | About 290 splits of 256 MiB for each worker, which every report scans | A share has about 64 splits at most |

## What remains

- SIGTERM is cheap here because the retrain ends within the notice. Otherwise the survivors must read all that the others held,
  because later rounds need it: losing half of a 270 s load costs 2x, unless new workers join.
- Splits are sized for the workers at the start. With one of twelve, a split is a whole share.
- A worker that gets SIGTERM between retrains hands nothing over, so the next retrain reads its share of a window.

## Changed tests

- The simulation's invariant "no split is taken in a request" now allows a split that the worker has reported as released, and one of
  a disconnected worker.
- `test_new_process_of_a_worker_adds_no_second_step_to_the_round` kept a killed worker's splits with it by holding all backups.
  Successors now took them, so the new process had nothing to send. It holds every part of the other workers instead, and asserts the same.
- `test_splits_of_a_whole_site_move_in_the_middle_of_a_retrain` required at least one backup, which successors have replaced. It now
  requires that every split of the killed site is sent by a survivor in the interrupted round.
- `test_categories_of_a_stale_copy_do_not_reach_the_encoding` stops its first worker with SIGINT, which exits at once as SIGTERM did.

A review found the new invariant weaker than the design. The checker now ties a release to its recall, attempt and connection, requires an idle
successor for a disconnected worker, and checks preloads and the bound on recalls. `tests/training/test_invariants.py` has five defects that it detects.
The scheduler violated none of these rules.

## At 16 times the memory

`python -m benchmarks.single_read --rows 64000000 --layout shuffled --read-seconds 30 --cases warm kill terminate-half`, seeds 0 to 2, on 4 busy cores:

| Case | Seconds | Reads |
|---|---|---|
| No event | 40.3, 38.5, 35.8 | 1.06, 1.03, 1.05 |
| SIGKILL to a tenth | 46.0, 45.6, 41.2 | 1.10, 1.09, 1.09 |
| SIGTERM to half | 137.6, 76.3, 137.4 | 2.47, 1.50, 2.62 |

SIGTERM misses its target of 1.5x. The notice ends before the check, and the summaries leave with their workers. The survivors read that half again,
which takes about 30 s on their links. Their sample is then half as large, and in two runs the check failed, which cost a full read at half the bandwidth.
The remedy would be to send summaries to the successors. It was not built.
