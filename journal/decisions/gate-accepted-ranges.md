# The gate compares both models within the accepted ranges

**Problem.** With -99 in 1.5% of a column, its coefficient fell from 1.000 to 0.005, and a window of one published a model that was 15.0% worse on ordinary rows.
The comparison of losses missed it, because the model in service mispredicts the rows with -99. [The check of default values](gate-default-values.md) inferred
a distant value from the moments, needed 2% of the rows, and rejected healthy hours in which a wider site returned. A shifted column was published too.

**Rule.** A baseline stores each feature's range. Workers sum the losses of the sampled rows outside it separately, and the gate applies its existing lower bound
to the other rows. The snapshots on whose outliers the candidate has gained are the culprits. If a column has shifted in all rows, none is left to compare,
so the gate compares the two models at the column's accepted mean.

| Choice | Reason |
|---|---|
| The extremes, cut at 10 deviations | The extremes alone let one harmless cell of -25 admit 2% of them. Deviations alone miss -1 among ages |
| Ranges of 168 to 336 publications | A returning site and a return after an override then pass. Ten expected failures of added sites pass with it |
| Only the last window's range during a suspension | Otherwise a suspended site's constant excuses a default value in the other sites |
| An override lifts the cut | -99 in one hour of three lay at 14 deviations, so the next hour needed another override |

**Wrong guesses.**

- Any harm within the ranges first counted. With a large `l2`, a few ordinary extremes then got an older snapshot blamed. The rule now applies only if the comparison on all rows passes.
- A timestamp whose age predicts clicks leaves its range every hour, exactly like a column in kelvins. A column may now do so in most rows unless the last publication showed it to be stationary.

**Deleted.** The deferred acceptance of a shifted hour. The inference from moments remains only where no ranges exist, as in a first window.
The checks of dominant values, units and deviations remain: they find values inside the range, or act before a window converges.

**Errors.** `python -m benchmarks.gate_errors --first-seed 7000 --settings 16 --hours 48 --cells 4000000` gives the same table for every seed before and after, on 944 retrains.
Of 1,440 healthy hours with log-normal, cubed, sparse and cyclic columns and a misspecified model, in windows of 1 and 3, the new rules rejected or skipped none.

**Cost.** CPU seconds of the rule, against all of one worker's rounds, for 200,000 rows of 400 features. Three retrains each.

| Workers read | Normal columns | Log-normal columns |
|---|---|---|
| Columns that leave their range in a split, and on which the models differ | 0.06 to 0.10 of 1.1 | 0.50 to 0.54 of 1.6 |
| The same, but none in a block where the margins nearly agree | 0.03 to 0.06 of 1.0 | 0.17 to 0.19 of 1.3 |

The sample has at most about 2^18 rows of a snapshot on all workers together, so the cost does not grow with the data. A request gains 8 bytes for each feature.

**Price.** A lasting shift needs one override, and so does a new site whose distant values the clicks do not follow. A value that was accepted passes for at least 168 publications.

**Found on the way.** A window's float32 extremes made `1e9 + N(0, 1)` a constant, which was rejected as a default value. Such a column now has no mode.

**Tests.** `tests/validation/test_accepted_ranges.py`.
