# The exports scored NaN for the exact text of a float16 from 1000

**Found by** a model that wrote none of the code, testing categories and exports.

**Symptom.** A model was trained on the float16 values 720, 1080, 1440 and 1920. pandas writes the last three as `1.08e+03`, `1.44e+03` and `1.92e+03`.
`Model` and `predict` matched these texts, but ONNX and skops scored NaN. 456 of 3,879 random float16 categories were affected.

**Cause.** A text with the category's exact value needs no [alias](exports-score-float16-text-as-unseen.md), and an export's lookup table had only the texts of a
float64, a float32 and a decimal.

**Fix.** The table has the float16 text of a category from 1000 if both that float16 and its text have the category's value. `4.11e+03` is not listed for the
integer 4110, because it is also the text of the float16 4112. With aliases, the table has NumPy's text of each of the 31,743 positive float16 values. In exports of
the models of two earlier releases, only NaN scores changed, each to that of `Model`.

**Tests.** `test_exports_match_the_exact_scientific_text_of_a_float16` and `test_exports_do_not_score_a_float16_as_the_integer_of_its_text` in
`tests/model/test_inexact_types.py`.

**Cost.** One more key for each such category, of any type. An existing export has to be written again.
