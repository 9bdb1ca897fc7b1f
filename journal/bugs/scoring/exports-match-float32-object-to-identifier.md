# The exports take an `np.float32` in an object column for another id (partly open)

**Found by** a model that wrote none of the code, comparing the exports with `Model`.

**Symptom.** A model had the integer category 123456790. Both exports gave its score to `np.float32(123456792)` in an object column. `Model` scores
that cell as unseen, or [refuses it as ambiguous](float32-category-differs-in-csv.md). In a float32 column, all three agree.

**Cause.** The cell's text is `1.2345679e+08`, a spelling of 123456790, and the exports match that text. `Model` uses the cell's value.

**Open.** No fix was tried. ONNX receives only the text, so it cannot distinguish the two. Convert the column to a numeric type first.

**Test.** `test_export_agrees_on_a_float32_whose_shortest_text_is_an_identifier` in `tests/model/test_category_identity.py`, an expected failure.

**Closed** for new models by [category types](../../decisions/category-types.md), which also lists what remains.
