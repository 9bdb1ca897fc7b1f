# The substitute for the model in service

Workers load only a retrain's own features, so they cannot always score the model in service. The gate used to set the other
coefficients to 0, and to correct for that with a different estimate for each kind of change. Now there is one rule: workers score the
nearest model that they can, and the usual comparison adds what that substitute costs.

| Input that the retrain lacks | Replaced by | Its cost |
|---|---|---|
| A column | Its regression on the others, from the stored Hessian, with second-order terms | Half the Wald statistic, or the information that the substitute lacks if that is more |
| The offset | The best constant | Measured at publication, from a histogram of the margins without offsets |
| Categories that have become rare | One calibrated coefficient | Their KL divergence, weighted by the new rows |

The cost raises the measured upper bound. It raises the prediction from the two volumes as far as the measured gain does not make up for
it. If the remaining features have become less predictive, that gain is scaled up to match, at most twofold. That is what lets a renamed
offset or a replaced column pass in such an hour.

**Tests.** `tests/validation/test_substitute.py` and `tests/nodes/coordinator/test_changed_inputs.py`.

**Cost.** If rows have offsets, each part of a round has 1 KB more for each candidate. The time is not measured. An earlier release
stored no cost of its model's offset, so [the lost information](gate-rejects-offset-change-after-upgrade.md) stands in for it.

**Not fixed.** A replaced column that has weakened more than the others looks like one that was replaced by a worse column, and is
rejected: `test_gate_publishes_a_replaced_column_that_has_weakened_more_than_the_others` is expected to fail. Only loading the old column
could tell them apart.

**Failed attempts.** The fall of the candidate's information since the last snapshot counted drift as the worth of a column. The plain
Newton step flattened the remaining coefficients of a strong model, which hid a fall in predictability.

## Both errors

Each cell is the number published of all models whose true log-loss changed by that much. No rule was tuned on these seeds.

`python -m benchmarks.gate_changes --first-seed 100 --settings 10 --hours 24` runs a local cluster. It draws 3 to 100 numeric columns, 10 to
400 categories, click rates of 0.1% to 30% and 60 to 200,000 rows, with sampling, weights and a holdout. Its ordinary traffic lasts a day.

| Traffic | Release | Up to +1% | +1 to 5% | Over 5% |
|---|---|---|---|---|
| Categories after a large hour | 0.3.0 | 1 of 3 | none | 1 of 7 |
| | Now | 2 of 3 | none | 0 of 7 |
| Changed columns or offset | 0.3.0 | 63 of 63 | 35 of 35 | 16 of 32 |
| | Now | 59 of 63 | 10 of 35 | 0 of 32 |
| Ordinary, clicks per feature: 10+ | 0.3.0 | 67 of 67 | 5 of 5 | none |
| | Now | 67 of 67 | 5 of 5 | none |
| Ordinary, clicks per feature: 3 to 10 | 0.3.0 | 68 of 68 | 4 of 4 | none |
| | Now | 67 of 68 | 4 of 4 | none |
| Ordinary, clicks per feature: under 3 | 0.3.0 | 44 of 47 | 19 of 21 | 11 of 28 |
| | Now | 20 of 49 | 3 of 13 | 3 of 34 |

`python -m benchmarks.gate_errors --first-seed 500 --settings 4` has numeric columns only, up to 400 of them, 60 to 3 million rows, and a week
of ordinary traffic. [A run with 40 settings](gate-publishes-overfitted-small-hour.md#both-errors) has a day of each. A longer run was stopped
in its fifth setting for lack of time.

| Traffic | Release | Up to +1% | +1 to 5% | Over 5% |
|---|---|---|---|---|
| After a large hour | 0.3.0 | 19 of 20 | 2 of 9 | 2 of 19 |
| | Now | 20 of 20 | 0 of 9 | 0 of 19 |
| Ordinary, clicks per feature: 10+ | 0.3.0 | 334 of 334 | none | none |
| | Now | 334 of 334 | none | none |
| Ordinary, clicks per feature: 3 to 10 | 0.3.0 | 160 of 160 | 7 of 7 | none |
| | Now | 160 of 160 | 7 of 7 | none |
| Ordinary, clicks per feature: under 3 | 0.3.0 | 99 of 101 | 35 of 36 | 27 of 30 |
| | Now | 64 of 65 | 33 of 37 | 2 of 65 |

## Hours with few clicks

A gate that rejects no ordinary hour puts each hour's model in service. If one of those is over 5% worse than the one before it, that gate
has published a clearly worse model. So in a week with such an hour no rule avoids both errors, even one that knows the true losses.
`python -m benchmarks.gate_conflicts` counts these hours, with 20 features, a click rate of 3%, the default `l2` and a window of 1.

| Clicks for each feature | Weeks with such an hour | Such hours | Largest increase |
|---|---|---|---|
| 1 | 4 of 4 | 208 of 672 | 74.4% |
| 3 | 4 of 4 | 33 of 672 | 14.0% |
| 5 | 2 of 4 | 2 of 672 | 9.3% |
| 10 | 0 of 4 | 0 of 672 | 2.7% |
| 20 | 0 of 4 | 0 of 672 | 1.0% |

Closed by [scoring the model in service exactly](../../decisions/gate-exact-comparison.md).
