# The exports scored a float32 id above 2^24

- **Found by:** a model that was reviewing the identity of categories.
- **Symptom:** `Model` refuses the float32 form of 16777217. Both exports scored it as the category 16777216.
- **Cause:** An export saw only the cell's text, which is the same for float32 and float64.
- **Fix:** The skops pipeline also reads each cell's NumPy type, and scores NaN for a float16 or float32 at or above its limit. An ONNX graph takes
  strings, and `16777216.0` must score if it was a float64, so no graph can decide. Its metadata has the limits, which the documented calling code applies.
- **Test:** `tests/model/test_exact_categories.py::test_export_scores_nan_for_exactly_the_floats_that_may_be_rounded`.
  `test_onnx_graph_gives_no_score_to_a_rounded_float32_id` in `tests/model/test_known_issues.py` is an expected failure.
- **Cost:** One column of 1,000 integers and 100,000 rows took 1.05 s in skops instead of 0.60 s, in three runs each. With NumPy 1, or calling code without the check, the float is scored as before.
