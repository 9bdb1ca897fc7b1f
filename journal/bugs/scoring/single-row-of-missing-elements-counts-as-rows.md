# A single vector of missing elements counts as several rows

**Found by** a model that wrote none of the code, testing scoring.

**Symptom.** With `--missing indicator`, `predict_proba(frame.iloc[0])` on `[NaN, NaN, NaN]` returns three scores, or with a second feature, an error on that feature's shape.

**Cause.** `convert_to_elements` sees only the values, which equal a column of three missing vectors.

**Not built.** In a mapping the two cannot be distinguished. For a pandas row, the caller could state that there is one. It was not tried. Pass `frame.iloc[[i]]`.

**Test.** The expected failure `test_single_row_of_missing_elements_has_one_score` in `tests/readers/test_vectors.py`.

**Closed** by [taking a vector's shape from its container](../../decisions/vector-shapes.md).
