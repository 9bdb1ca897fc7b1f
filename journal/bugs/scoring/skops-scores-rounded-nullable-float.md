# The skops export scored a nullable float32 id from 2^24

- **Found by:** a model that wrote none of the code, testing the fixes of readers, categories and evaluation.
- **Symptom:** A column of type `float32[pyarrow]` or `Float32` scored 16777216 as that integer, or as unseen, instead of NaN.
- **Cause:** The step that [shows a cell's type](exports-score-rounded-floats.md) validated its input, for which scikit-learn widens the nullable types to float64.
- **Fix:** A `FeatureUnion`, which only concatenates, converts the column instead.
- **Test:** `test_skops_scores_nan_for_a_nullable_float_that_may_be_rounded` in `tests/model/test_exact_categories.py`.
- **Cost:** Not measured.
