# Predictable clicks hide a small hour's repeated rows (open)

**Found by** a model that wrote none of the code, testing the gate. It was reproduced with `detnewton cluster up` and `retrain`, on 50 normal
columns and a flag that 10% of the rows have and that raises their click rate to 98%. After an hour of 100,000 rows, one of 2,000 rows, each
written 50 times, was published with a log-loss 5.9% and 11.4% worse on two seeds. It was rejected without the copies, and with the copies
but no flagged row.

**Cause.** The [check for copies](gate-publishes-small-hour-with-repeated-rows.md) counts clicks with equal margins as copies only if the model
in service gives that many clicks in a row a probability below 0.001. For 50 flagged clicks it is about 0.36, so they count as distinct. If
a share s of the clicks is predictable, the copy factor stays below 1 / s, whatever the number of copies is. The optimism is then
understated, and not corrected at all if s exceeds one half. A flag in 3% of the rows was enough.

**Failed attempts.** Each was measured with `tests/validation/trainer.py`, against the unchanged gate on the same hours. A faulty hour has 500 to
2,000 distinct rows, a flag in 3% to 30% of them, about 4 or 20 copies of each, and a model over 2% worse. A healthy hour's model is less than 1%
worse. In those of the table, the label is a function of two categories or of an id with numeric attributes, and the function or the volume changes.
A *group* is the clicks of a block that have one margin, and is *mixed* if a non-click has that margin too.

| Attempt | Faulty hours | Rejected before, after | Healthy hours | Rejected before, after |
| --- | --- | --- | --- | --- |
| Weight the clicks by the residual of the model in service | 80 | 1, 41 | 230 | 66, 75 |
| Weight them by the candidate's residual | 80 | 1, 42 | 230 | 66, 71 |
| Count every unmixed group if one is improbable, and the mixed ones are at most 5% of the improbable ones | 80 | 1, 80 | 230 | 66, 79 |
| The same without requiring an improbable group | 24 | 1, 24 | 112 | 26, 33 |
| Count every unmixed group if one is improbable and a column is continuous | 80 | 1, 30 | 230 | 66, 74 |
| Count them if both models misclassify 10 improbable groups, and 10 more for each mixed one | 144 | 3, 141 | 867 | 88, 98 |
| The same if a column is continuous | 108 | 3, 105 | 655 | 71, 74 |
| The same with 30 groups, and any columns | 144 | 3, 102 | 867 | 88, 89 |

Only labels that the features determine exactly were affected. The attempts of the first, second, third and fifth rows rejected 1 of 839 other
healthy hours, as before: noisy categories, complete hours that gain copies, and copies in every hour. Those of the fourth and sixth rows
rejected 12 of 233 hours whose categories nearly determine the label, as before.

Within one hour, rows that determine their label cannot be distinguished from copies. Each threshold is crossed by some healthy traffic
from one hour to the next, and the copy factor then jumps to the mean size of a group.

**Not tried.** Store a second factor that counts every group, and compare the next hour with that one. Categorical traffic would then have a
large stored factor in every hour. It needs a new field in `LossSums`, which checkpoints store.

**Test.** `test_a_small_hour_with_predictable_clicks_is_rejected` in `tests/validation/test_duplicate_rows.py` is an expected failure with 20
copies, and passes without copies.

**Cost.** None, because the gate is unchanged.
