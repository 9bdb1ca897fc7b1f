# `Model` scored the masked elements of a vector

**Found by** a model that wrote none of the code, testing scoring.

**Symptom.** A masked matrix, or a list of masked rows, scored 0.9642 instead of 0.8401. Masked scalar columns were right.

**Cause.** `convert_to_elements` dropped the mask.

**Fix.** A masked element is missing. A first version cast every masked array to floats, and so refused masked text.

**Test.** `test_masked_element_is_missing` in `tests/readers/test_vectors.py`.

**Cost.** One copy of a masked array. A list of masked boolean rows is refused if one has no masked element, which is the expected failure `test_masked_boolean_rows_are_scored`.

**Closed** by [taking a vector's type from itself](../../decisions/vector-shapes.md), and `test_masked_boolean_rows_are_scored` passes.
