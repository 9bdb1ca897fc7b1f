# Three warm rounds instead of four

## Problem

A warm regional retrain at 400 features had estimated gaps of 9e-4, 1e-6, 2e-9 and 2e-12. A Hessian from a tenth of the rows
gives a floor of 0.085, so round 3 passes only below 8e-10.

## Options

The scaled case is 24 regional workers of 625,000 x 100 that sample a tenth. It is harder than the full size, because a few
heavy-tailed columns hold most of the error. Cells are the gap in round 3, each row after those above that were kept.

| Option | Scaled, seed 0 | Scaled, seed 1 | 24 x 2.5M x 400 |
|---|---|---|---|
| Before | 3e-9 to 4e-9 | | |
| Lower the intercept by half the variance of the margins' change (kept) | 9e-10 to 1e-9 | 2.4e-9, 3e-9 | 4.6e-10 |
| No secant correction in a round with new Hessians (kept) | 8e-10 | 1.4e-9, 1.2e-9 | 2.1e-10 |
| Each site's average as a BFGS pair for its reference | 5e-10 to 6e-10 | 1e-9, 8e-10 | 2.1e-10 |
| The reference and BFGS, without the average | 2e-9 to 3e-9 | 6e-9, 2e-8 | 1.1e-9 |

I expected the shift to remove nine tenths of round 2's gap, as it would on normal features. It removed half. It is not used for a cold
start's later steps, where it raised the gap from 8e-3 to 1e-2, nor from incomplete points, where it cost a round once. A secant pair
holds the Hessian of the middle of the last step, so it was undoing the workers' newer ones. The extra BFGS pair would change the
replay formula, for no gain at full size.

A tighter bound was not built. A matrix Chernoff bound on sampled tiles is, by my estimate, no better than 0.1 at 24 workers. A
second sample in round 3 costs most of the round that it saves.

## Results

`benchmarks.streamed_rounds`, at 24 x 2.5M x 400, took 3 rounds on both seeds that were run, each with a bound of 6e-9. That margin is
small, so samples now shrink from 16 workers instead of 8. At 24 workers that is a sixth of the rows, which took the scaled seed 1 from
4, 4, 4 rounds to 3, 4, 3. From 40 workers nothing changes; their reference is less noisy, but no such size was run.

Mean warm rounds in `benchmarks.rounds`, 4 seeds of 3 hours:

| | Large | Small | Regional, 100 | 800 regional | Skewed, time-ordered |
|---|---|---|---|---|---|
| Before | 4 | 5.1 | 4 | 3.75 | 3 |
| After | 4 | 3.8 | 3.4 | 3.4 | 3 |

Cold rounds did not fall. On small shards, fewer later steps are averages: 9 of 22, against 24 of 37.

## Wide data

At 500,000 x 2,000 on 8 workers, 80 rows for each feature was more than a worker holds, so no Hessian was coarse. At the same
ratio with 400 features, a coarse sample of half the rows took the work from 5 whole Hessians to 3.5, for one more gradient round
on one seed of two. A third of the rows gave 3, for one or two more rounds. A coarse Hessian also no longer gets a floor, which took
1 s at 2,000 features. The whole command was not timed again on 16 cores.

## Combining a round

The starting round looped over workers in Python, each site stacked every worker's steps again, and the reference was factorized up to
three times. `benchmarks.combine` on a busy machine, three alternating runs, in CPU milliseconds of the slowest round:

| Workers | Before | After |
|---|---|---|
| 200 | 46, 63, 67 | 39, 50, 35 |
| 1,000 | 102, 123, 86 | 61, 58, 42 |
| 4,000 | 405, 471, 456 | 125, 127, 134 |
