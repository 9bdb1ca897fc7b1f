# The reference Hessian, and when to pool

Superseded by [optimizer-rebuild.md](optimizer-rebuild.md).

## Problem

On regional shards the workers' Hessians estimate different matrices, so the system pools them once and carries the sum.
The first version averaged the steps of `reference + own change` with determinant weights and added the control
variate `inverse(reference) (gradient - mean target)`. On 20 unlike shards of 40,000 x 100 it took 3 to 7 warm rounds
and **pooled in 8 of 16 steady-state hours** (four layouts, two seeds, two hours; none of them on label-sorted data).
The gap estimates came in pairs: 6e-6, 3e-6, 1e-7, 6e-8.

## Two causes

**The predictions' noise.** A worker's target and its estimate both contain its own Hessian change, so their product
has a bias proportional to the previous step. That step is 10 to 100 times longer than the one being computed. The bias
was larger than the reference error that it was meant to remove, and some steps raised the loss.

| Option | Result |
|---|---|
| Apply the whole correction | Above |
| A common target, such as the last gradient | No noise, but the vector to solve for is not known until the round ends |
| Two half-sample Hessians per worker | Removes sampling noise only, not real differences between shards; not built |
| Shrink the correction to the size that the secant-measured reference error explains | Chosen |

The applied share is recorded as `blend`. It is about 0.9 in round 1, where all workers solve against one target that
is predicted from the change in the click moments. Afterwards its median is about 0.02. The plain statement is that
with a reference, determinantal averaging improves the first step, and the later ones are nearly quasi-Newton steps.
The `reference-bfgs` baseline shows the same.

**The convergence bound.** It averaged each worker's smallest eigenvalue of `reference + own change`. A feature held by
4% of the shards amplifies their change 25 times, so the average fell below the threshold although the true Hessian
had hardly moved. Comparing each Hessian with *half* of the worker's own part is as rigorous, costs a factor of 2 in the
bound, and is insensitive to that amplification.

With both changes (I did not measure them apart): 4 to 6 warm rounds, and no pooled round in 24 of 24 hours.

## Later findings

- A reference pooled at gap 1e-3 made cold starts take up to 2 more rounds than pooling throughout. Pooling now
  continues to an estimated gap of 2e-4, which also gives later hours a better reference.
- With coefficients that rotate by 0.08 rad an hour, warm rounds crept from 4 to 9 over seven hours, and the tenfold
  progress rule never fired. The reference is now renewed when the observed contraction projects more than 6.8 rounds.
- That rule needed a complete sum, so it never fired with stragglers: on real machines, with 2% absent in every round,
  warm rounds went 5, 6, 8, 8, 9, 11. It now also uses estimated gradients, from round 2 on. Under the generator's drift
  it renews the reference about every fifth hour, so "no pooled round in the steady state" holds only between renewals.
  On real machines the slowest hour fell from 13 rounds to 8, and the median from 16.8 to 14.5 s (one run each, with
  other changes in between). In memory, on 100 shards of 8,000 x 40 (regional Zipf and skewed, 3 seeds each, 11 warm
  hours), retrains took 4 to 7 rounds and 12 of 66 pooled; with 2% absent they took 5 to 9.
- Column variances decide before round 1 whether shards are unlike. Label-sorted shards passed that test, and with 20
  features also the log-determinant test, and then took 7 or 8 rounds at exponent 0.1. Click rates are now compared too.
- A worker decomposed its estimate only to raise small eigenvalues. It now tries a Cholesky factorization first: 5 ms
  instead of 15 at 400 features, and 0.37 s instead of 1.5 s at 2,000 (CPU time of that solve, medians of three).
