# Standard errors of categories

Changed by [nearly duplicate indicators](../bugs/optimizer/near-duplicate-indicators-understate-standard-errors.md) and [the mean with `standardize`](../bugs/optimizer/standardize-changes-category-standard-errors.md).

## Problem

A column's indicators add up to the intercept, so only the penalty curves the objective along that direction. The inverse
Hessian then holds `1 / (l2 * rows)`, and a category reported 0.52 where the data gives 0.012.

## Options

| Option | Verdict |
|---|---|
| Drop a reference category | Not built: it changes the objective, the coefficients and the model file |
| Contrasts within each column | Not built: it misses a campaign that implies its advertiser, and one-hot columns that the user made |
| The sandwich estimator | Not built: it divides a float32 Hessian's rounding error by `l2` squared, and changes every other error too |
| Project out the null space of the indicators' Hessian | Chosen |

At the optimum, the penalty's gradient is orthogonal to every direction that changes no margin, whatever the labels are.
The covariance is restricted to that constraint. Only 0/1 columns are searched, so nearly collinear measurements keep their
large errors. With nested categories, the result is within 0.2% of the pseudo-inverse of the Fisher information for `l2`
from 1e-6 to 1e-11.

## Wrong guess

That passed every synthetic table, and failed on the Open Bandit sample, where one category has no click. Its unbounded
error entered its column's mean: the column's errors were 4.4, 2.2 and 2.2 with `l2 = 1e-6`, and 31, 15 and 15 with 1e-8.
Such a category now has no standard error, and the others are measured against their own mean.

With `l1`, the errors are still those of differences from the mean, and ignore the selection.
