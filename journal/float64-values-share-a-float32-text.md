# Two float64 values with one float32 text became one category (partly open)

**Found by** a model that read the code while it fixed another bug.

**Symptom.** 1048576.125 and 1048576.1 in one float64 column were one category, without an error.

**Cause.** A float64 that a float32 holds exactly is spelled with that float32's shortest digits, so that a widened column keeps its categories.
For 1048576.125 those digits are the other value.

**Fix.** The profile counts a float64 column by its exact values, and shortens a spelling only if the result is no other value of the split. Scoring prefers the
category with a float's exact digits.

**Test.** `test_exact_values_are_distinct_categories` in `tests/encoding/test_category_identity.py`.

**Cost.** A float64 column that has both 0.1 and the widened float32 0.10000000149011612 has two categories, as its CSV file has. Time was not measured.

**Open.** If no split has both values, they are one category: the cells are those of a widened float32 in one file and its float64 in another, which must
be one. `test_float64_values_with_one_float32_text_are_distinct_across_files` is an expected failure.
