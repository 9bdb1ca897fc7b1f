# A small hour with repeated rows passed the gate (partly open)

**Found by** a model that wrote none of the code, testing the gate. An hour of 2,000 rows, each written 50 times as by a join on a key that is
not unique, was published with a log-loss 20% to 38% worse. Without the copies, the same coefficients were rejected.

**Cause.** The optimism counted the rows as independent, so the overfitted model's gain on its own rows looked like drift.

**Fix.** Workers sum the clicks that are copies: they have equal margins within a block, no non-click has that margin, and the model in
service gives so many clicks in a row a probability below 0.001. The copy factor is the clicks over the distinct clicks, and is stored
with the model. If it has at least doubled, the optimism is multiplied by that ratio, up to twice the measured gain. Otherwise every
figure of the gate is unchanged.

**Measured** with `tests/validation/trainer.py`, on 3 to 6 seeds each. A rejection is false if the model is less than 1% worse on new rows.

| Traffic | Hours | Rejected before | Rejected now | False |
| --- | --- | --- | --- | --- |
| 300 to 10,000 rows, with adjacent copies up to 100,000 | 72 | 17 | 72 | 0 |
| The same with 8 categorical columns | 3 | 0 | 3 | 0 |
| The same, shuffled over 4 splits, or with only 2 categorical columns | 6 | 0 | 0 | 0 |
| Complete hours that gain copies, also with drift | 84 | 3 | 3 | 0 |
| Copies or oversampled clicks in every hour | 84 | 0 | 0 | 0 |
| Only categorical columns, with interactions or deterministic labels | 147 | 0 | 0 | 0 |
| Categorical labels that become deterministic | 21 | 0 | 6 | 6 |

None of 138 hours of `ordinary_traffic.py` was rejected, and the independent review's 68 fault scenarios on a cluster had the same outcomes as before.

**Failed attempts.**

- A limit on the gain. The bad hours gained 8 to 39 times their optimism, drifting ones 8 to 34 times, and `ordinary_traffic.py` far more.
- Counting copies as weights, without the stored factor and the limit by the gain. It rejected 15 of 21 healthy hours whose categories
  determine the label, and all 21 after an upgrade.
- The candidate's probability of the clicks. It memorizes the copies, so the worst hours passed: 4 of 6 with 1,000 rows.

**Test.** `tests/validation/test_duplicate_rows.py`.

**Cost.** `LossSums` and `ServedFit` gain a field with a default. Finding the copies in a full sample of 131,072 rows took 0.4 ms at a
click rate of 4%, and 8 ms at 50%.

**Retest.** Another model that wrote none of the code found that `holdout_fraction = 0.1` disabled the check: the held-out rows were copies of
training rows, and their loss limited the estimate. They no longer lower it once copies have raised the optimism.

**Still open.** All but the last have expected failures.

- 200 copies of 0.5% of the rows are published, 4.5% to 7.9% worse. The copy factor is their mean number, 2, but the variance grows 100-fold.
- After a complete hour with 8 copies of each row, a small one with 12 is published, 7% to 8% worse, because the factor has not doubled.
- Copies in different blocks are missed: 2,000 rows that were appended 50 times and cut into 4 files are still published, 32% worse.
  So are rows that differ in a feature, and many copies in data with few distinct rows.
- An hour in which categories begin to determine the label looks like one with copies, and needs one override.
- A model of an earlier release has no stored factor, so the first retrain after an upgrade is not checked.

**Later attempts** on the open cases replayed the recorded comparisons of 649 generated hours with other copy factors, computed from exact row hashes. None was adopted.
The healthy hours have labels that categories or items nearly determine, often with drift, or copies in every hour. The table counts rejections.

| Copy factor | After an hour with copies, of 65 | Uneven, of 20 | Across splits, of 25 | Predictable, of 65 | Healthy, of 462 |
| --- | --- | --- | --- | --- | --- |
| The present one | 45 | 0 | 0 | 0 | 39 |
| Over all splits | 45 | 0 | 25 | 0 | 39 |
| And its second moment | 37 | 19 | 25 | 49 | 62 |
| And each model valued by its own factor | 65 | 0 | 25 | 0 | 42 |
| And every group of equal clicks counts | 29 | 0 | 25 | 65 | 39 |
| And every group of equal rows, each model by its own factor | 65 | 0 | 25 | 65 | 55 |

Only the second row raised neither error there, so it was then built. Each response had a sketch of the 4,096 groups with the lowest hashes of both models' margins, rounded to 2⁻¹⁴.
It was measured on 240 new pairs of hours in 4 to 20 splits, and reverted. The table counts rejections.

| Hours | Count | Before | With the sketch |
| --- | --- | --- | --- |
| Small, with each copy in another split | 40 | 1 | 40 |
| Healthy, whose [categories begin to determine the label](deterministic-categories-look-like-duplicates.md) | 40 | 8 | 40 |
| Other healthy ones: with copies, or of categories | 151 | 17 | 17 |

Small splits had hidden the healthy hours' equal rows too. The sketch also added up to 196 kB to every response.
