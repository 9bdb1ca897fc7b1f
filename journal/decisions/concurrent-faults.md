# Concurrent retrains and row filters under faults

The leader was written for one running retrain, and neither concurrent retrains nor `where` had met a fault. All runs used four cores
of a shared machine with a load average of 50 to 170, so no time below is a benchmark.

## The workload and the checker

`long_run --models` trains `default`, a candidate with the same columns, `conversion` (another label, which is null outside its filter) and
`europe`. The shard with 2.7% of all rows has 16% of those of `europe`, and the one with 10.7% has none. A model may start late or cold,
have a window, be cancelled or be reverted. The next hour starts once two models are idle, so the others stay on older hours.

The checker selects rows with pandas. It derives each model's channels from the entries, and follows rounds and attempts by model.
P3 is checked on the selected rows. The stated coverage must lie between that share and the one in which every absent row is selected.
A build that counts all rows commits `europe` below 90%, and the checker reports it.

## What was wrong

| Defect | Found by | Change |
|---|---|---|
| A dense retrain beyond memory failed with `KeyError` if the model in service had ids. No fault was needed | `--models --ids` | The pilot's checkpoint keeps its vectors |
| Steps on summaries came to 7.5e-10 of the 1e-9 of P5 | `--models --summaries` | See below |
| A selective filter got a nearly empty sample | Reads for each round | See below |
| Each step was computed under the write lock, in the thread of all state machines. A slow one stopped every model | Reading | It has its own thread, and gets its version number under the lock. Before, a last round was also computed twice if another model had taken its number |
| Partial models took turns of 30 s to probe for their data | Reading | One probe for each |
| One oversized record showed every running retrain as delayed, and any other commit erased its reason | Reading | The reason belongs to its retrain |
| A handover considered only the first running retrain | Reading | Any delayed one causes it. While another advances, the peer must reach all of the leader's workers |

Wrong guesses: resuming between interleaved versions, `latest`, the audit, a backup with an unfinished retrain and its restore, and
cancellations all held. So did reads that hang for another model's snapshot. The control state machine passed a search of depth 4 with three targets.

Large records are still uploaded under the write lock, so an id model's upload delays the other models' commits by its duration.

## Steps of rounding errors, again

[The first fault runs](../measurements/fault-findings.md) made a round with absent splits keep its point once it is solved. A round on summaries cannot
verify its point either. After a read, its anchor is often within 1e-8, and the next round's gap was as low as 1.4e-16, with a replay error of
6.6e-11. The error grows with the inverse root of the gap. No run exceeded 1e-9, and the round with 7.5e-10 was not kept, so its cause is inferred.
After the change, the largest error of the same four clusters was 3.7e-12.
The same rule now covers summaries. In 148 in-memory retrains it changed neither the rounds nor the reads.

## Samples of a selective filter

A summary sampled a share of its chunk's *selected* rows, although its memory is a share of *all* rows. The answers were right, because
the check failed and the files were read again. Now the rates grow by the ratio of the two counts. Up to half of the rows they are chosen
as before. Beyond that they are only multiplied, since rates that are solved for "every row" differ so much that thinning frees nothing.

1.5M rows x 5, two workers with 12 MB each, cold and warm. Without selection the same count of reads is 1.22.

| Filter | Reads before | After | Rounds before | After |
|---|---|---|---|---|
| 0.1%, at random | 2.70, 2.66 | 1.22, 1.22 | 11, 13 | 5, 6 |
| 2%, at random | 1.94, 1.94 | 1.22, 1.22 | 5, 5 | 4, 4 |
| The last 0.2% | 3.16, 3.16 | 3.38, 3.16 | 6, 5 | 6, 5 |

The last case is open. The pilot has no row, so there is no anchor, and chunks without a selected row are evicted and read again.
Dropping unselected rows under memory pressure would solve it, but tiles are shared between models, and that is not built.

## A deadlock of models beyond memory

An independent check ran six random models at once on CSV and Arrow files, with 12 MB for each worker. Two of three runs stopped for good.
A load waited for a pinned retrain to summarize its rows. That retrain never learned that memory was full, because its own load waited for
the first one's parser. A load that nothing else can help now tells every pinned retrain, which also starts the pin's timeout.

The load lacked memory because an id model's batch keeps evicted chunks while it waits for the next one. Each such wait took 1 s and then exceeded the limit.

| Rule for ending a batch | Loads above the limit for each retrain, two runs |
|---|---|
| At a quarter of the limit, once its scan streams | 6.9 in the run that finished |
| The scans share that quarter | 6.1 and 5.8. The chunks were mostly taken before their scan streamed |
| Also before it would wait beside another scan, when it would be idle anyway. Chosen | 0.65 and 0.38 |

In most of the rest, a parser has 7.5 of the 12 MB, and 4,096 bytes are used but not allocated. Their origin was not found.
The effect of smaller batches on a model with millions of ids was not measured.

## The checker's own mistakes

Three reports were documented behaviour, and the checker now accepts exactly these cases.

- A follow-up that a newer snapshot has superseded starts again if that retrain is cancelled.
- A candidate without the ids of the model in service is worse than it, so its window repeats without the hours that were never accepted.
- The gate rejects one hour of the small, filtered id model if a window of three is in service. The checker
  solves its optimum, and confirms on other hours that it is the worse model.

One run set `NUMBA_CACHE_DIR`, which is part of the kernel cache's key. Its 13 workers then each compiled the id kernels, with 95 runnable
processes on four cores. It saved no version, and a concurrent cluster of five replicas missed its 60 s of recovery.

## A test that lost its precondition

`test_paused_worker_returns_with_a_stale_allocation` failed once at a load of about 100. The resumed worker answered no request, and changed to a
standby connection every 2 s. That is the right reaction to a path that withholds allocations. But the standby's repeated `Assignment` made the proxy
release them, so the worker no longer had a stale one: the saved traffic shows allocations 2 to 9 as delivered. The proxy now releases them only for another assignment.
With a longer pause than the test's, one of four runs also failed without that release. Its cause is not known; a worker that reconnects has no allocation to be stale.

## An open failure of the check of rejections

`python -m tests.faults.long_run --models --ids --replicas 3 --workers pool --clusters 32 --only 1` failed `_check_rejection` twice, with nearly equal losses:
a rejected model was 0.5% better than the one in service on the two contents that neither was trained on. The first was scored again, on fresh samples
of 20 times an hour's rows. It was 1.06% worse on the next hour, which is what the gate predicts, and 0.27% better on its own. The ids drift, so the sign depends
on the hour, and the check's sample is small. The check is unchanged. Its replacement should score a large, fresh sample of the next hour.
