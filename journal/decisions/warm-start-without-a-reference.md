# `train --warm-start` takes a coarse Hessian first

## Problem

`train --warm-start` was hardly faster than a cold start, although it took 5 rounds instead of 7 or 8. On 2.5M x 400 in Spark's files and 4 cores:

| Start | Starting and stopping, s | Loading, s | Rounds with a coarse Hessian, s | With a full Hessian, s | Without one, s |
|---|---|---|---|---|---|
| Cold | 0.7 | 2.2 to 3.4 | 0.27, 0.40, 0.34 | 0.73, 0.78 | 0.14 |
| Warm | 0.7 | the same | | 0.79, 0.96 | 0.18, 0.18 |

A model file has no reference, so round 2 takes the Hessian at the start itself. The step from there is long enough for round 3 to take another. The warm
start thus paid for as many full Hessians as the cold one, and saved only its three cheap rounds.

## Options

| Option | Verdict |
|---|---|
| Store the reference in the model file | Not built. It is 0.6 MB at 400 features and 67 MB at 4,096, in a file that serving reads |
| Take the Hessian while the rows load | Not built. Round 1 has no basis yet, so it needs another kind of contribution |
| Keep round 2's Hessian for round 3 | Not built. The convergence check needs margins that have moved by less than 0.7 |
| Take a coarse Hessian in round 2 | Chosen, if round 1 estimates a gap above 1e-4, where the Hessian would be replaced anyway |

## Result

Round 2 fell from 0.79 to 0.22 s with two workers, and from 0.89 to 0.16 s with four; one run each. The gap after it was 5e-5 instead of 1.4e-5, and the
round count stayed 5. In memory, on four shard layouts and three sizes, the round count was equal in all 12 cases. In two of them, a pooled round took the
place of a gradient round. A start at the optimum takes no coarse Hessian.

A warm `train` still pays for the process start and the load, which are over half of its time. A running cluster pays for neither the start nor round 2.
