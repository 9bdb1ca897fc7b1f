# Ordinary decimals in a vector got no alias

**Found by** a model that wrote none of the code, testing categories and exports.

**Symptom.** A new model was trained on a DECIMAL(10, 2) list with 0.70, 0.95, 69.10 and 4096.19. The exports, and `predict` on a float64 list, scored all four
as unseen, without an error. So it was for 129 of the 1,327 miscast prices below 100, and for every sampled one from 4,096 to 10,000.

**Cause.** The [alias](decimal-vector-element-gets-wrong-category.md) of a float32's shortest text also matches that float32. It was omitted if the float32 had
at most 15 significant digits, and so could be another decimal of the column. That also holds for 4096.18994140625, and for 0.699999988079071 as a float64.

**Fix.** The alias is omitted only if the float32 has at most 6 fractional digits, or is itself the decimal. In DECIMAL(10, 2), all 230,676 miscast prices below
16,384 have an alias, and so have 7,050 sampled ones up to 131,072. Models of two earlier releases have no such aliases, and kept every score that was
not NaN, in 27,390 cells.

**Test.** `test_decimal_element_has_an_alias_if_its_float32_has_15_digits` in `tests/model/test_inexact_types.py`.

**Cost.** If the decimal 4096.18994140625 is rare or unseen, a new model gives it the category of 4096.19. That [was already so](float64-values-share-a-float32-text.md)
for each category that is cast correctly. At a scale of 20, so it does for a trained 0.800000011920929 beside 0.8, which scored as unseen before. An independent review found that in 1 of
12,261 sampled pairs, and in none at scales 7 to 18. `test_decimal_alias_does_not_take_another_category` is an expected failure.

**Open.** From 131,072 to 1,000,000, 3,282 of 6,892 sampled miscast prices have no alias, which is 7% of those prices. The limit of 6 digits is a substitute for the
column's scale, which the profile does not record. `test_large_decimal_element_matches_its_text` is an expected failure.

**Closed** for new models by [category types](../../decisions/category-types.md), which also lists what remains.
