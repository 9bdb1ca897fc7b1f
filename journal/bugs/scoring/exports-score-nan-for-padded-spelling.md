# The exports scored NaN for a padded spelling of a category (partly open)

**Found by.** It was the open part of [an earlier bug](exports-score-unlisted-spelling-as-unseen.md). The model that fixed it found the boolean
case, by comparing both exports with `Model` on 180 random sets of categories.

**Symptom.** Both exports scored NaN for `New York` after a tab, for `+7` and for `Null`, which `Model` matches. skops also did for a
`Decimal` fraction beside text categories. With the categories `true` and `1`, it gave the cell `True` the coefficient of `1`.

**Cause.** An export looked a cell up in a finite table, and skops compared by equality: `Decimal("0.1") != 0.1`, and `True == 1`.

**Fix.** A cell that the table lacks has a second lookup, `export/variants.py`. Its key is the cell's words joined by single spaces, or a number without
its plus sign and redundant zeros. Each key has the coefficient that `Model` gives it.

- skops computes the keys from `str(cell)` with two `CountVectorizer`s: an n-gram of all words, and a capture group. A product with the first lookup's
  indicator keeps a cell from counting twice.
- ONNX cannot edit a string, and `RegexFullMatch` returns only a boolean. So about 2 sqrt(n) groups of n keys have patterns, and the two groups that match
  give the key's index. They run only on the cells that would have scored NaN.

**Tests.** In `tests/model/test_export_spellings.py`: `test_padded_spelling_is_scored`, `test_every_whitespace_character_is_padding` and
`test_boolean_and_integer_are_scored_as_two_categories`. In `tests/model/test_column_types.py`: `test_export_scores_every_spelling_that_the_manual_lists`.

**Cost.** With one column of 1,900 categories, in one run each on one core of a loaded machine:

| Categories | Format | Size, MB | 100,000 rows, s |
|---|---|---|---|
| 7-digit numbers | ONNX | 4.2 to 4.4 | 0.66 to 0.77 |
| 7-digit numbers | skops | 14.3 to 20.6 | 0.93 to 1.89 |
| Text | ONNX | 0.3 to 0.6 | 0.51 to 0.30 |
| Text | skops | 3.3 to 6.0 | 0.58 to 1.16 |

**Open.** These still score NaN: a number in an unlisted notation (`70e-1`, `7,00`, more digits than float64 has), unlisted zeros or a sign where two categories
have one value or the number is negative, partly composed Unicode, and in skops, padded bytes.
`test_export_matches_text_with_a_spelling_that_it_does_not_list` has the expected failure.

Neither format has `Model`'s conversions. ONNX 1.24 has four string operators: `StringSplit`, `StringConcat`, `StringNormalizer` (case and stop words) and
`RegexFullMatch`. A skops file that loads without trusted
types holds no function of its own, and a vectorizer's token is a substring of the cell, so it cannot shift a decimal point or compose characters.

The remaining spellings are not impossible: an exact pattern for each category could match them. In skops that takes a vectorizer for each bit of the
index, up to 12 more passes over every row, and it was not built.

**Closed** for new models by [category types](../../decisions/category-types.md), which also lists what remains.
