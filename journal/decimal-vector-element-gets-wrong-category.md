# A decimal vector's categorical element got a wrong value

**Found by** a model that wrote none of the code, comparing `predict` with the exports.

**Symptom.** In a list of DECIMAL(10, 2), 19.99 became the category `19.990000000000002`. The ONNX export, and `predict` on a float64 list,
scored 3 of 4 training prices as unseen.

**Cause.** Arrow's cast from decimal to float64 is not correctly rounded. Scalar columns already avoided it.

**Fix.** Vectors and scalar columns share a cast through text. That alone would make a stored model score its own training rows as unseen. So an element's
category that is within 4 ulp of a decimal of 15 digits also matches that decimal, unless the decimal is a category itself. A new model
with such a category sets `has_exact_values` on the column, which disables this.

**Tests.** In `tests/encoding/test_category_identity.py`: `test_decimal_element_is_correctly_rounded`,
`test_stored_model_matches_the_decimals_of_its_miscast_categories` and `test_new_model_does_not_match_a_decimal_to_an_adjacent_float`.

**Cost.** The cast takes 111 ns of CPU time for each element instead of 33 (one run of 2 million elements). The model format gains an optional key. A stored model
that was trained on a float64 list with 0.30000000000000004 scores an unseen 0.3 as that category.
