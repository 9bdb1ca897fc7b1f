# Verifying convergence without a pooled round

Superseded by [optimizer-rebuild.md](optimizer-rebuild.md).

## Problem

`converged: true` must never be wrong, and like shards must not pool. So the leader has an exact gradient and no matrix.

## Options

| Option | Verdict |
|---|---|
| Gradient times step | A prediction. A stale reference understates it without limit |
| One more exchange that sends the gradient out | Rigorous; one more round in every retrain |
| One worker's Hessian as a metric | Rigorous, but broadcasting it costs as much as pooling |
| Mean of the workers' own decrements | Chosen. `v' inverse(H) v` is jointly convex and the targets average to the gradient, so it is an upper bound, in the same round, for one scalar |

The chosen bound is loose by about features / rows times the previous step's length squared. On large shards the
final bounds were 3e-10 to 6e-9 in the round that first met the tolerance.

With a reference, each worker reports one eigenvalue against its own part. For a worker that is absent or has lost its
part, the leader subtracts that part's recorded leverage, so a few restarts do not force a pooled round.

## Failures found by tests

**An outlier hid a gap of 0.14.** One value of 2^31 in a standard normal column supplies nearly all of that column's
curvature, and the curvature vanishes as the row's margin moves. The decrement fell below 1e-8 with the coefficient at
3e-9 instead of -1. The independent Newton solver in the tests stops at the same wrong point, so the test also asserts
the coefficient. My first guard looked at how far the computed step moves the extreme row, and passed: the step was
inexact. The guard now bounds that move by Cauchy-Schwarz, from the decrement and the inverse Hessian's diagonal.
I had also allowed any bound below 1e-18 to pass; a larger outlier defeats any such constant, so it is gone.

| Outlier | Before | After |
|---|---|---|
| 1e5, 1e7 | Right, 10 and 17 rounds | Right, 10 and 14 rounds |
| 2^31 | **Wrong** | Right, 17 rounds |
| 1e12 | **Wrong** | Not converged; the reason names the column |

**Separable data was called converged** with `l2 = 0` and a round limit of 3,000: after 276 rounds the loss was 2e-104,
and the solver's absolute damping passed for curvature. A loss below 1e-18 now ends the retrain as not converged.

**LAPACK's condition estimate missed duplicated columns.** `dpocon` returned 1e-11 where the eigenvalue was 1e-12; its
first probe is orthogonal to (1, -1). The diagonal of the inverse is exact and was needed for the guard anyway.

**Float32 storage can invent a direction.** Exactly collinear float64 columns in large units become nearly collinear
when rounded, and the optimizer would fit the rounding. I found this by analysis. More damping would have hidden real
directions, so the loader keeps the rounding error of such columns instead.

## Replay

At condition 1e11 a Cholesky solve is off by more than 1e-9, and differently so on each BLAS kernel. Refinement with
residuals from split products brings it below 1e-12. Column sums use one error-free extraction in NumPy, because
`math.fsum` runs per column in Python.

A 60-digit recomputation then showed relative errors of 3e-7 in steps of norm 1e-12, taken at gap 1e-24 while a shard
was absent. They were rounding noise, and the audit passed only because it repeats the same roundings. The optimizer
now holds the point there.
