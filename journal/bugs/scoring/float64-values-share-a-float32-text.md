# Two float64 values with one float32 text became one category

**Found by** a model that read the code while it fixed another bug.

**Symptom.** 1048576.125 and 1048576.1 in one float64 column were one category, without an error.

**Cause.** A float64 that a float32 holds exactly is spelled with that float32's shortest digits, so that a widened column keeps its categories.
For 1048576.125 those digits are the other value.

**Failed attempt.** The profile counted a float64 column by its exact values, and shortened a spelling only if the result was no other value of the split.
Scoring preferred the category with a float's exact digits. A model that wrote none of the code found two worse bugs, so this was undone:

- The categories of a file with widened row groups depended on the number of workers, which decides whether one split has both forms.
- One float64 row with 19.99 made the float32 19.99 score 0.87 from Parquet, but 0.03 from its CSV text and in ONNX.

The cells alone cannot tell such a pair from a widened float32 beside its float64, which must be one category.

**Tests.** In `tests/model/test_category_identity.py`, `test_float64_values_with_one_float32_text_are_distinct` is an expected failure.
So is `test_export_agrees_on_a_widened_float32_whose_texts_are_two_categories`, where a CSV file made both texts categories.
`test_widened_float32_beside_its_float64_is_one_category` fails with the attempt.

**Closed** for new models by [category types](../../decisions/category-types.md), which also lists what remains.
