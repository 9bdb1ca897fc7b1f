# Rebuilding the optimizer around one argument

This replaces the designs in `one-exchange-steps.md`, `reference-hessian.md`, `verified-convergence.md` and
`incremental-hessian.md`, which describe release 0.1.0. That estimator is still runnable, in `testing/estimator_0_1`.

## Problem

Away from its own generator, 0.1.0 committed losses from -1,060 to 553 with intermittent stragglers, took 28 warm rounds
where pooling took 4, and called models converged at true gaps of 0.15 and 1.6e-4. The broken assumptions were:

| Assumption | Counterexample |
|---|---|
| A predicted loss is as good as a measured one | An unusual shard is absent, and the prediction drives the step away without limit |
| The margin condition can be checked for each column's extreme value | Nearly equal columns, whose difference is the extreme direction |
| A worker's Hessian of last hour belongs to this hour's rows | Any change of ownership, and so the whole worker pool |
| A shard that was negligible stays so | Its data changes |

## Decisions

**The argument came first** (`docs/convergence.md`). Only complete sums are accepted; setbacks lead, in two stages, to
exact damped Newton; and the check is a theorem whose every factor is measured on this snapshot. Everything else only
saves rounds, and can be wrong without making a result wrong.

**Round 1 is the load.** It returns the gradient at the warm start and the column moments. The leader solves with last
hour's reference. The only Hessian pass of an ordinary warm retrain is in round 2, at a point that is already near the
optimum, and its result serves the later steps, the check, and next hour's reference (the renewal round).

**One average for each site, and no state on the workers.** 0.1.0 gave each worker "the reference plus my change since
last hour", and then had to shrink the resulting correction, usually to nothing. Now a worker's Hessian stands for its
site, and the reference for the other sites. The average is applied in full, with the reference as a control variate for
the difference between the targets and the exact gradient. On regional data the exponent is 1.

**A cold start without pooling** needs some matrix for the check to be relative to. The largest 1/32 of the workers send
theirs once. Without that, small shards took 6.8 warm rounds against 6.2, and 12 cold rounds against 9 with absences.

**The step's record holds decisions, not thresholds.** Replay is a formula of scalars and flags (`docs/replay.md`). A
60-digit check that was written from that page alone agreed at the first attempt, and then found two real faults: the l1
step formed an ill-conditioned matrix in float64 (errors of 2e-6), and steps went on below the rounding of the gradient
chain while a split was absent (3e-9 to 6e-8).

## Small shards

1,000 shards of 1,500 x 100. A worker's target is noisy in proportion to the last step, which after the reference's step
in round 1 is 10 to 100 times longer than the next.

| Option | Warm rounds |
|---|---|
| Apply the average as it is | Rejected by the line search, then pooled |
| Shorten it to the best length in the reference's metric | 6 to 8; cold 13, or pooled |
| Hold the point for a round, so that the targets are exact | 6 to 9 |
| When it is mostly noise, take one reference step, then average (chosen) | 5 to 6 |
| Take the reference step whenever it is noisy | 4 |

The last row is the fastest, and is hardly determinantal averaging at all. It remains available as
`curvature = "reference-bfgs"`. The manual says that the reference does most of the work there.

## Cold starts

From equal margins, a Newton step spreads them, which raises the mean probability of the rare class exponentially. The
quadratic model misses that. Lowering the intercept by half the margins' variance saved up to a round. Limiting their
spread removed most 8- and 9-round starts on regional and skewed data (3 of 24 seeds before, 1 of 48 after). Limits of 0.9,
1.1 and 1.3 were tried, and 1.15 was kept.

## Absent splits

An absent split's earlier term is never reused. Speculation continues from the reporters' change over each step, and the
split's next owner evaluates the points that it missed. Wrong guesses:

- Waiting after 3 missed rounds. With a random 2% of 800 absent, some worker misses 3 in a row too often. It is 4.
- Waiting for everyone after discarded speculation. Random stragglers then cost two full delays in about 1 seed of 6 (131 s
  against 9 s), because a completed point was higher than the accepted one by rounding-sized amounts. Discarding is enough.
- A site keeps its workers. In a pool, all of a site's splits can move elsewhere. Its token share then made every
  certificate's floor 0, and retrains ended unconverged at an estimated gap of 1e-33.

## Heavy tails

Ratios such as `a / (b + 1e-9)` put a column's whole curvature in a few rows, whose margins must grow by about 45 before the
other rows matter. Plain Newton takes 23 rounds. The trigger is scale-free: one row could hold the step's whole curvature.
Mean rounds over 24 such tables, and unconverged retrains of 635 in the differential test:

| Option | Rounds | Unconverged |
|---|---|---|
| Lengths up to 16, after slow progress | 12.6 | 5 |
| Lengths up to 64, at the trigger | 12.5 | |
| The Hessian at length 4, adopted only if that length is selected, or lowers the objective | 21 to 23 | 8 |
| The Hessian at length 4, always adopted | 9.7 | 11 |
| The same, with a restart from 0 without it if the steps are blocked (chosen) | 9.7 | 5 |

I expected longer steps to help, and they did not: the ordinary part of the direction overshoots, and the Hessian lags a
round behind the point. What helps is a Hessian from which the extreme rows have already faded. Its price is paid by
sentinels on the wrong side of the label, which it hides until they block the steps. The differential test's total rose by
4%, with the restarts.

## What the differential test found

The oracle is a plain damped Newton solver in extended precision, written without reading the optimizer. Its first run
found 10 wrong convergences in 200 problems.

| Cause | Fix |
|---|---|
| A sentinel that hides a large gap gives `m = 1` to within rounding, and the bound holds up to 1 | Require `m ≤ 0.7` |
| Integers beyond 2^53 were rounded on reading, so the bound was true for other data | Refuse a column whose differences float64 cannot hold |

A later run of 5,000 unseen problems found one more, and two exceptions:

| Cause | Fix |
|---|---|
| Sentinels hid a timestamp's offset from the sample that chooses a column's shift. Unshifted, 48 bits lost the difference of two timestamps, and the true gap was 5e-7 | Fall back to the value nearest to 0, relative to which the limit of precision is checked |
| With `l2 = 0`, a separating column's curvature underflowed, and the step reached 1e250 | Such a step ends the retrain |
| With `l2 = 0`, a step along a dependent column was unbounded | A pooled round first confirms the dependence, and gives an input error |

The first fix for the second row ended retrains too early when only an absent shard had the column (6 retrains in the next
5,000 problems). Now the Hessian of all rows is pooled before the retrain gives up. On 4,600 generated problems each, with
other seeds, extrapolation and these fixes took unconverged retrains from 258 to 232, and those over the round limit from 299
to 396.

Tried and dropped, by the total of rounds over the same problems:

| Change | Result |
|---|---|
| A Hessian at the point itself after any candidate but the first wins | 4,694 rounds against 4,599 |
| The first candidate wins with 40% of the best decrease, instead of 90% | 4,960 |
| Other sets of lengths | No better |
| A loss tolerance that scales with the coefficients | 38 rises of the accepted objective; a constant 1e-11 has none |
| An input error for dependent columns with `l2 > 0` | Refused problems that have a unique optimum |

Considered and not built: a one-sided dual certificate for a sentinel that holds its coefficient at 0, and a line search
that zooms in on such a wall. Those problems end unconverged and name the column.

Each of the bound's 14 factors was removed in turn, and a test in `tests/optimizer/test_bound.py` failed each time.

## Coarse Hessians in a cold start

After the rebuild, `train` on 2M x 400 took 4.8 s against 0.1.0's 3.8 s. It computed four whole Hessians, where 0.1.0's
incremental update had cost about two. The first steps of a cold start are limited by the change of the curvature, so a
sample of 80 rows for each feature serves them.

| Option | Result |
|---|---|
| Sample every Hessian down to 50,000 rows | One more round, and the exponent falls to 0.8 in the rounds that matter |
| Coarse after every step of an estimated gap above 5e-3 (chosen) | Two or three coarse Hessians |
| Only the first two | The same rounds in all of 23 cold starts. I had blamed the third for one start of 8 rounds, wrongly |

`train` on 2M x 400 then took 3.1 s. At 2M x 100 it takes 1.8 s against 0.1.0's 1.6 s, which is not yet explained.
