# The exports scored a padded, rounded identifier as unseen

**Found by** a model that read the code while it fixed another bug.

**Symptom.** With the category 100000000000000001, `Model` refuses `1e+17` with any padding. The exports scored NaN only without padding, and otherwise as unseen.

**Cause.** The patterns of the texts that round to a category omitted every text without a decimal separator as an exact integer, although one with an exponent is a float.

**Fix.** They include the texts with an exponent.

**Test.** `test_exports_refuse_every_spelling_of_a_rounded_identifier` in `tests/model/test_category_identity.py`.

**Cost.** Slightly longer patterns. Time and size were not measured.
