# Columns that cancel

## Problem

Five inputs ended wrongly `converged`, or never converged: `start + duration = end` over days, the same in microseconds, a
sentinel in two columns with `l1`, a lasso on one-hot columns, and `standardize` on a constant with rounding errors. All have a
direction in which the data has no curvature, or far less than its columns have. The broken assumptions were:

| Assumption | What happened |
|---|---|
| The gradient is exact | Along such a direction it is rounding error. Divided by `l2`, it gave two timestamps coefficients of ±1e-4, and terms of 2e11 |
| A reader computes exact margins | Those terms changed the scored loss by up to 4e-7 |
| A variance inflation above 1e22 is always rounding | Integers are stored exactly, and their dependence is exact |
| The lasso may form its matrix in raw units | A shared sentinel gives that a condition number of 1e17 |
| The subgradient with the smallest entries is the best | It must vanish along a direction without curvature |

## Decisions

**Steps are damped relative to the raw columns,** by `1e-22 / sqrt(rows)`, and only in the float64 basis. The objective is
unchanged. I first damped only the leader's solve, expecting the control variate to cancel the workers' drift. It did not: one
problem reached coefficients of ±0.07. The workers damp too.

**The bound includes a reader's rounding.** A worst-case term would refuse offsets from about 1e7 times the spread, so it is
statistical. It allows for any order of summation, and so refuses some models that one particular order scores well.

**Exact dependence is accepted only among integer columns,** judged by their extremes, with a range below 2^48, and from the Hessian of every row.

| Option | Result |
|---|---|
| Count the damping as curvature in the bound | Not built. Two columns that share a sentinel of 2^63 would pass with their whole signal ignored |
| Raise the dependent column's penalty | Not built. It changes the optimum when the duration is small |
| Remove the slope orthogonally in the Hessian's metric | Failed twice: the direction picks up other columns by chance, and with them 2% of the error, or an error term of 1e-8 |
| Remove it from the participating columns, in the metric of their errors (chosen) | 110 of 110 retrains of 25 problems with a sum column converge |

Those runs also accepted integers beyond 2^53, such as nanosecond timestamps, to within their rounding. A later run of 270 unseen
problems found one (seed 400102) in which a float64 copy of such a column differed from it by exactly that rounding. No float64 reader
can use the difference, but on the values in the files the gap was 3e-3. Such sums now end unconverged and name the column, so the
counts here understate today's unconverged retrains. That run had no other wrong result in 1,116 retrains.

**The lasso** solves its faces by QR of the matrix's factor. `l2` is at least `1e-9 * l1²`, which the bound pays for. Unconverged
retrains of 55 with a sum column:

| The bound's slopes | Unconverged |
|---|---|
| From the minimum of the damped quadratic model | 24 |
| By least squares, for the negligible coefficients | 9 |
| The same, with the chosen removal above | 4, each with another extreme column |

One slow lasso looked like zigzagging, but letting columns enter only on a solved face changed nothing. The damping was 1e20 times
the curvature, and its rounding shortened every step; that ratio is now at most 1e14. a9a with `l2 = 0` takes 6 to 8 rounds for `l1` from
1e-2 to 1e-5, and 12 for 1e-6.

**`standardize`** gives a column that varies by less than 1e-10 of its mean a scale of at least 1. A penalty relative to its magnitude
would still have left a coefficient of about 3e4.

## What it costs

The differential test now also scores each model in float64, and has two more kinds of data. On 405 unseen problems
(`--first-seed 200000 --schedule none`, 861 retrains):

| | Before | After |
|---|---|---|
| Wrongly `converged` | 40 | 0 |
| Unconverged, although float64 can score the optimum | 26 | 19 |
| Unconverged, and float64 cannot | 6 | 35 |

**So the whole unconverged share rose, from 3.7% to 6.3%.** 24 of the wrong results became honest failures, nearly all timestamps
whose signal is a difference of a few ticks. 34 other retrains were repaired, and 16 that had passed now fail: about 10 because of the
scoring term, and the others have extreme rows. The largest remaining class is still a sentinel that holds its
coefficient at 0. With `--l1 1e-3`, 19 of 284 retrains ended unconverged, and none wrongly converged. Both runs precede the
last small changes, to that ratio and to useless averages.
