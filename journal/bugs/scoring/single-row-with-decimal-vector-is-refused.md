# `Model` refuses a single row whose vector has decimals or booleans

**Found by** a model that wrote none of the code, testing categories and exports. The model that fixed it found the same for booleans.

**Symptom.** `predict_proba(frame.iloc[0])` on a training file with a DECIMAL(10, 2) list raises `InputError`: "must hold numeric vectors of one length: got type
decimal128". So does a row as a dict. `frame.iloc[[0]]` is scored.

**Cause.** `convert_to_elements` recognizes a single vector only if it has floats or integers.

**Failed attempts.** Accepting booleans made a scalar boolean column score as one vector, where it had been refused, so it was undone.
Accepting decimals too scored all 295 test prices correctly for a model that was trained on their type. For a model that was trained on float64
lists, it turned 45 refusals into scores of an unseen category, because of the [inexact cast](decimal-vector-element-gets-wrong-category.md). A refusal is
better than a wrong score, so decimals are still refused, also for numeric features.

**Tests.** `test_scalar_boolean_column_is_no_vector` in `tests/readers/test_vectors.py`. `test_single_row_with_a_decimal_vector_is_scored` in
`tests/model/test_inexact_types.py` is an expected failure.

**Closed** by [taking a vector's shape from its container](../../decisions/vector-shapes.md).
