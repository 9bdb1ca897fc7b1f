# The score of a vector of Python decimals depends on the other rows

**Found by** a model that wrote none of the code, testing categories and exports.

**Symptom.** A model was trained on a DECIMAL(10, 3) list. `predict_proba` scores `[Decimal("4.1")]` as 0.711 beside `[Decimal("0.125")]`, but as unseen,
0.512, alone. Decimals that keep the file's scale, as those of `read_parquet` do, are unaffected.

**Cause.** Arrow infers one scale from all rows of the call, and the result of its [inexact cast](decimal-vector-element-gets-wrong-category.md) depends on the scale.

**Failed attempts.** Both make a score independent of the other rows, but give a wrong score to cells that a stored model scores correctly. The table counts the wrong
scores among 295 prices, for a model that the previous release trained on DECIMAL(10, 2).

| Conversion of a Python decimal | The file's scale | No trailing zeros, one call | No trailing zeros, a call for each row |
|---|---|---|---|
| Unchanged | 0 | 0 | 5 |
| Correctly rounded | 45 | 45 | 45 |
| Arrow's cast at the cell's own scale | 0 | 5 | 5 |

A fix needs the training scale, which the model does not record. Until then, pass decimals with that scale.

**Test.** `test_score_of_a_decimal_vector_is_independent_of_other_rows` in `tests/model/test_inexact_types.py`, an expected failure.

**Cost.** None: the code is unchanged.

**Closed** for new models by [category types](../../decisions/category-types.md), which also lists what remains.
