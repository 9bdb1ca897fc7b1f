# A float32 category above 2^24 scored as unseen in a CSV file

**Found by** a model that wrote none of the code, testing the clients and the files of six writers.

**Symptom.** A model trained on Parquet with the float32 id 123456792 scored the same frame's CSV file as unseen, with exit status 0.
Scores differed by up to 0.39. The reverse direction failed too, and training on both files made two categories.

**Cause.** Writers save a float32's shortest digits: `1.2345679e+08` in pandas, and `123456790` in pyarrow. Above 2^24 those are another
integer than the float32's value, and categories were matched by value.

**Fix.** The two integers are one category if training has evidence of that float32: a cell of that type, or a text in pandas'
notation, and [none of exact ids](float32-file-merges-integer-ids.md). The profile reports the evidence, and the encoding stores the notation as an alias. Without that evidence:

| Category | Cell | Result |
|---|---|---|
| 123456792 | The text `1.2345679e+08` | Matches, also in a model of an earlier release |
| 123456792 | 123456790 in any other form | Unseen |
| 123456790 | The float 123456792 | An error, and NaN in the exports, if every category of the column may be a float32's text. Otherwise unseen |
| 123456790 | 123456792 as an integer or text | Unseen |

**Tests.** `tests/model/test_float32_categories.py`, with `Model`, `predict` and both exports. The independent review's script passes with and
without `--control`.

**Cost.** The model format is unchanged, with at most one more alias for each category. `SplitProfile` gains `float32_spellings`. In a column that
has the error above, skops compares cells as text, so it raises an error for a cell that is not ASCII. Time was not measured.

**Rejected.** Rounding every cell to float32, or refusing every float near a category: pandas stores integer ids with nulls as
float64, and near 1e8 one id in 8 is a float32. Refusing text too would have failed the gate's comparison of two models' categories.

**Open.** The second row is wrong if an earlier release trained the model on float32, until the next retrain. The last row is wrong for the CSV
files of two writers, of which one saves all digits. An int64 column cast to float32 only for scoring has unseen ids. In each case the model and the cell
are the same as for a new integer id, which `test_identifier_near_a_category_is_unseen` requires to be unseen.
`test_float32_category_is_the_same_in_csv_files_without_exponents` is the expected failure.

**Closed** for new models by [category types](../../decisions/category-types.md), which also lists what remains.
