# The exports scored NaN for a float near a category

**Found by.** A model that wrote none of the code, testing [an earlier fix](exports-score-unlisted-spelling-as-unseen.md).

**Symptom.** Beside the category 0.3, `Model` scored 0.30000000000000004 as unseen, and both exports scored NaN, also in training rows.

**Cause.** The patterns for a category's spellings compared only 15 digits. They also matched every fraction above 1e14, and the nearest
float32 of a category that has more digits than float32 holds.

**Fix.** A text of up to 17 significant digits matches only if it rounds to the category, so the shortest text of any other float is unseen.
Longer texts are still compared by 15 digits. The nearest float32 matches only if `Model` maps it to the category.

**Tests.** In `tests/model/test_export_spellings.py`, `test_float_near_a_category_is_scored_as_the_model_scores_it`, and
`test_text_that_rounds_to_a_category_is_never_scored_as_unseen` for the opposite error.

**Cost.** With 1,900 numeric categories, an export grows by 0.2 MB. In one run each on one core of a loaded machine, 100,000 rows took
0.9 to 1.2 s instead of 0.5 to 1.0 s. Text with over 17 digits that shares 15 with a category still scores NaN.
