# Stragglers: anchors, and when to wait

Superseded by [optimizer-rebuild.md](optimizer-rebuild.md), [coverage.md](coverage.md) and [scheduler.md](scheduler.md).

## Problem

Dropping an absent shard changes the objective, and waiting for it turns a 3 s round into 60 s. P1 forbids reusing its
old contribution.

## Design

Every point keeps a partial sum and the shards missing from it; late shards complete it inside a later round's
contribution. Until then the gradient is estimated from the previous point. I chain the estimates and subtract a point's
error from all later ones when its sum completes. Predicting from the newest anchor instead would need one more vector
from every worker in every round, and the anchor lags by a round or two.

## Random stragglers

Virtual clock, 2% absent in each round, extra rounds over the undisturbed run, 12 runs for each cell:

| Version | 50 x 20,000 x 100 | 100 x 8,000 x 30 | 800 x 2,000 x 30 | 800 regional, with a reference |
|---|---|---|---|---|
| Chained estimates | 2 to 3 | 2 to 4 | 1 to 4 (4 in four runs) | 1 to 4 |
| Late shards solve for their deviation; exact eigenvalue bound | 2 to 3 (3 once) | 2 | 1 to 4 (4 once) | 1 to 4 (4 once) |

The first point has no predecessor, so its estimate is a plain mean, wrong by the absent shards' sampling noise. That
error left the second step at gap 4e-6 instead of 2e-7. The two changes went in together. The remaining runs with 4 extra
rounds have 800 workers, where some shard misses two rounds in a row 27% of the time; no rule can verify a sum
without it.

The slow-progress rule fired on the jumps that completed sums cause, and pooled needlessly. It now looks over three
rounds when shards are absent. Pooling as soon as a straggler appears would probably cost no extra rounds, but every
real deployment has stragglers, so it would switch the method off.

## Always-slow shards

- A shard is slow after 4 consecutive misses. With 3, a random 2% of 800 workers would trigger a wait in about 4% of
  retrains. Fast rounds are cheap next to one wait, so the others converge first.
- The awaited round pools. The slow shards' curvature then predicts their gradient while they are absent again.
- It evaluates the warm start and the others' optimum together. The second gives the evidence for later hours directly,
  as a loss difference. I rejected a formula from the slow shard's gradient: for a feature that only that shard has,
  the gradient is zero at the optimum although dropping it changes the model completely.
- **Bug:** the first version took 3 or 4 waits. The candidate of the second wait was 1e-9 worse than the previous point,
  so it was rejected and its Hessians were wasted. A rise below half the tolerance is now accepted.

## Dead shards

A round waits out the disconnect grace period once, instead of overlapping it with later rounds. That costs up to 5 s,
and lets a restarted worker return without a change of objective. The period restarts when a shortage ends, or workers
that return together would be declared missing one moment before they connect.

A rolling restart (one of 40 workers down at any time, 12 s each) failed the retrain at the round limit: every change of
the declared set restarts convergence, and the set never held still for four rounds. Each readmission now doubles the
grace period. The five failing schedules then published on all shards in 77 to 144 s; schedules with one to three
flapping workers slowed from 28 to 60 s to 47 to 84 s. A shard whose answer was non-finite was also awaited for the
whole straggler timeout; it now gets only the ordinary grace period.
