# Recomputing only the rows whose curvature changed

Superseded by [optimizer-rebuild.md](optimizer-rebuild.md).

## Problem

`train` on 2M x 400 and 16 vCPUs took 7.7 to 8.2 s in 6 rounds of 0.7 to 1.1 s. With 16 busy workers, a shard's gradient
took 0.02 CPU seconds and its Hessian 0.40, of which `syrk` was 0.27. A perfect kernel would have saved a third at most,
so the number of products had to fall.

## Options

**Smaller panels (wrong guess).** I expected sixteen 6.6 MB panels to be limited by memory bandwidth. Panels of 400, 528,
1,040, 2,064 and 4,112 rows took 0.54, 0.43, 0.45, 0.41 and 0.37 s on a loaded machine. The largest stayed.

**Reusing the whole matrix while no margin moves much.** Not built. With heavy-tailed columns the largest change is many
times the typical one, so I expected it to save only the last round.

**Keeping each row's curvature until it is off by a given factor.** Chosen. The update is two products, over the rows that
rose and those that fell. Rows multiplied in a retrain, in full Hessians, for 16 shards of 125,000 rows:

| Factor | 100 features, cold (4 seeds) | Warm | 400 features, cold (2 seeds) | Extra rounds |
|---|---|---|---|---|
| 1, as before | 5 to 6 | 4 | 6 | |
| 1.05 | 3.1 to 3.7 | 2.0 to 2.1 | 3.1 | none |
| **1.1** | 3.0 to 3.1 | 1.4 to 1.5 | 3.0 | none |
| 1.2 | 2.6 to 3.0 | 1.1 to 1.2 | 3.0 | one, in one seed at 400 |
| 1.4 | 2.4 | 1.0 | 2.4 | one, in one seed at 400 |

Regional and skewed shards gain the same when warm, and little or nothing when cold: those rounds are pooled, and a part
of the reference is always computed anew so that a standby produces the same one.

Rounds after the third fell from 0.7 to 0.15 s. The command fell to 4.0 to 4.9 s, but the kernels and the optimizer also
changed between the two measurements, and the first host was more contended. The counts above are this change alone.

## What it costs

- The convergence proof needs a lower bound on the true Hessian. The worker reports its smallest ratio of true to reused
  curvature as its sampling rate, so the gap bound is up to 10% looser. A bound just under 1e-8 can therefore need one
  more round. Seed 0 at 400 features may be such a case: it took 7 rounds afterwards and 6 before, but the optimizer
  changed too.
- Subtracting an outlier's product would leave its float32 rounding error behind. The Hessian is computed anew when a
  diagonal entry falls by half.
- Shards that sample their rows gain nothing, because each round draws a new sample. That includes full-size workers.

The first three Hessians of a cold start are still complete, and are half of the command. Sampling rows in proportion to
their curvature might halve them. It would add noise to the determinants, and I did not try it.
