# One-exchange determinantal steps

Superseded by [optimizer-rebuild.md](optimizer-rebuild.md).

## Problem

Textbook determinantal averaging takes two exchanges a step: gather the gradient, then gather steps. The limits, final
check included, were 4 warm and 6 cold rounds on large shuffled shards, and 7 and 11 on 1,000 shards of 1,500 rows.

The first version let each worker solve against `g(base) + g_i(w) - g_i(base)`, with one secant correction at the
leader. On 100 features it took 5 warm rounds on 20 large shards and 8 to 9 on the small ones, both over the limit.

Writing the quadratic case out explained why. The worker's target is `g(base) + H_i (w - base)`, so its step is
`(w - base) + inverse(H_i) g(base)`. The new point is the textbook step *from the base*. One exchange does not double
the rate: it runs two interleaved two-exchange sequences. So there is no separate "hold" mode to choose; moving is
never worse than holding, and the gains have to come from combining the two sequences.

## Options

In-memory prototype (`experiments/one_exchange_variants.py`), warm start, one seed, rounds until the verified bound is
below 1e-8:

| Variant | 1,000 x 1,500 | 20 x 50,000 |
|---|---|---|
| Hold in round 1, one base, one secant pair | 9 | 5 |
| Step on local gradients in round 1 | 8 | 5 |
| Hold; base = combination of the last 3 points; 2 pairs | 8 | 5 |
| Local step; combination of 4 points; 3 pairs | **7** | 5 |
| Hold; combination; strict alternation of the two exchanges | 8 | 6 |
| Hold; combination; effective-share floor 0.15 instead of 0.5 | 8, final bound 7 times smaller | 5 |
| Hold; combination; rows reweighted by leverage | 7 | 5 |
| Local step; combination; leverage | 6 | 5 |

- **Combination base.** The target's noise is `(H_i - H)(w - base)`. Any affine combination of past points keeps the
  mean of the targets exact, so the leader picks the one nearest to `w`. Workers have those gradients cached.
- **Wrong guess:** I expected the local-gradient step to hurt on small shards, and first wrote a rule to hold instead.
  It gains a round (gap 2e-3 to 4e-4).
- **Leverage reweighting** gains one more round on small shards, but triples the Hessian work and does the
  determinants' job in their place. It stays in `experiments/`.
- **Not built:** asking a few workers for their Hessians as a preconditioner. By my estimate it beats the determinants
  on small shards, but it is pooling under another name.
- **Few large shards** were limited by something else: with 20 workers, unequal weights carry the label noise of local
  gradients into the first step (gap 2e-4 after it). The weights add first-order noise that a plain mean over a
  partition does not have. Round 2 now evaluates the plain mean as a second candidate: warm starts then took 4 rounds in
  5 of 6 runs with 8 and 40 workers. For the same reason the effective-share floor is 0.5 for few workers, and falls to 0.125
  at 1,000, where the noise averages out.

## Cold starts

The announced click-conditional means give the exact gradient at the intercept-only model, so round 1 already takes a
textbook step. For rare clicks the full Newton step overshoots in the intercept by half the margins' variance; the
ladder subtracts that.

Seeds 101 to 105 then gave 7 cold rounds in 2 of 5 runs. On 12 seeds with 20 shards (mean rounds; mean log10 of the
gap estimate in round 5), each change alone:

| Change | Rounds | log10 gap |
|---|---|---|
| None | 6.25 | -6.72 |
| No secant correction from a long pair | 6.17 | -6.98 |
| Pair length limit 0.1 instead of 0.02 | 6.33 | -6.72 |
| Pair length limit 0.003 | 6.08 | -6.76 |
| Finer long-step ladder | 6.25 | -6.69 |
| Finer cold ladder | 6.25 | -6.62 |

I had assumed that a secant always helps. Over a long step it measures the average Hessian, not the current one. With
no long pairs, a limit of 0.005 and the finer ladder together, 11 of the 12 seeds took 6 rounds; the one with the
strongest signal still takes 7. Seeds 201 to 205 then gave 7 rounds in 1 of 10 runs, with a bound just above
the tolerance in round 6. The bound's factor had been fixed at its worst case of 0.62, and now follows the measured
margin change from 0.55.

Seed 301 then stalled (gap 4e-7, 2e-7, 1e-7) and pooled. Its last displacements were nearly parallel, and their
curvatures differed by a few percent because the objective is not quadratic, so the correction along their difference
was noise. The asymmetry of the pairs' curvature matrix measures that error. Requiring its smallest eigenvalue to exceed
10 times the asymmetry took that seed from 8 rounds to 6; a fixed threshold of 0.4 did as well on those 12 cases, and
0.03 gave 7. All three sets of seeds were thus tuned on, and the reported figures use 401 to 405.
