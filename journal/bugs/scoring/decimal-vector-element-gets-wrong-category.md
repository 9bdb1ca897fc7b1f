# A decimal vector's categorical element got a wrong value

**Found by** a model that wrote none of the code, comparing `predict` with the exports.

**Symptom.** In a list of DECIMAL(10, 2), 19.99 became the category `19.990000000000002`. The ONNX export, and `predict` on a float64 list,
scored 3 of 4 training prices as unseen.

**Cause.** Arrow's cast from decimal to float64 is not correctly rounded. Scalar columns already avoided it.

**Failed attempt.** Vectors were cast through text, like scalar columns. Stored models have the inexact categories, so a category within 4 ulp of a
decimal of 15 digits also matched that decimal. A model that wrote none of the code found that a stored model with 16-digit decimals then scored its own
training rows as unseen: 0.14 and 0.51 became 0.52. The attempt was undone, because an upgrade must not change scores.

**Fix.** The cast and the category's name stay. If the element is a decimal in every file, training stores the category rounded to 15 digits as an alias,
[as for a float16](exports-score-float16-text-as-unseen.md). Training refuses longer fractions. In 731,946 random decimals of 15 digits, in 64, 128 and
256 bits, the cast's relative error was at most 2.9e-16, and rounding restored every one. With `train` on 4,000 rows, the rows of a float64 list that
`predict` scored wrongly fell from 3,015 to 0. A model of the previous release kept its scores on a decimal list, a float64 list and CSV.

**Open.** A decimal vector that is scored is still cast inexactly. In DECIMAL(10, 2), 19.99 is unseen for a model that was trained on float64 lists or on
DECIMAL(38, 18), although the exports match it. Files with different element types can train two categories for one price. Models that were stored earlier
have no aliases, and [earlier readers ignore them](earlier-readers-ignore-inexact-aliases.md).
[Many decimals from 131,072](ordinary-decimal-elements-get-no-alias.md) get none: that of 1048576.1
[would also match 1048576.125](float64-values-share-a-float32-text.md).
The score of Python decimals [depends on the other rows](decimal-vector-score-depends-on-batch.md), and a
[single row of them is refused](single-row-with-decimal-vector-is-refused.md).
A full fix has to record the cast in the model and select it in every reader, which changes the model format.

**Rejected.** Looking up the correctly rounded value when the inexact one is unseen would change the scores of stored models. This was not implemented.

**Tests.** `test_decimal_element_matches_its_decimal_in_every_scorer` in `tests/model/test_inexact_types.py` shows the fix, and
`test_decimal_element_matches_the_category_of_another_type` is an expected failure. In `tests/model/test_category_identity.py`,
`test_decimal_element_is_correctly_rounded` is an expected failure, and `test_stored_model_matches_the_decimals_of_its_miscast_categories` fails with
the failed attempt.

**Closed** for new models by [category types](../../decisions/category-types.md), which also lists what remains.
