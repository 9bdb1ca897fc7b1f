# A decimal vector's categorical element got a wrong value (open)

**Found by** a model that wrote none of the code, comparing `predict` with the exports.

**Symptom.** In a list of DECIMAL(10, 2), 19.99 became the category `19.990000000000002`. The ONNX export, and `predict` on a float64 list,
scored 3 of 4 training prices as unseen.

**Cause.** Arrow's cast from decimal to float64 is not correctly rounded. Scalar columns already avoided it.

**Failed attempt.** Vectors were cast through text, like scalar columns. Stored models have the inexact categories, so a category within 4 ulp of a
decimal of 15 digits also matched that decimal. A model that wrote none of the code found that a stored model with 16-digit decimals then scored its own
training rows as unseen: 0.14 and 0.51 became 0.52. The attempt was undone, because an upgrade must not change scores. A fix has to record the cast in
the model and select it in every reader.

**Tests.** In `tests/encoding/test_category_identity.py`, `test_decimal_element_is_correctly_rounded` is an expected failure.
`test_stored_model_matches_the_decimals_of_its_miscast_categories` fails with the attempt.
