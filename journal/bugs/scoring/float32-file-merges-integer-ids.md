# One float32 file merged the integer ids of other files

**Found by** a model that wrote none of the code, testing the [fix for float32 categories](float32-category-differs-in-csv.md), which caused it.

**Symptom.** An int64 file had 200 consecutive 9-digit ids, and another file had float32 nulls in that column. The model had 185 categories,
and scored 12 ids over 0.2 from their click rates, without an error.

**Cause.** One float32 file was taken as evidence for every value of the column, so each float32 absorbed the id that equals its shortest text.

**Fix.** Evidence is for one value: some file must hold that float32, by type or in pandas' notation. Evidence of exact ids overrides it:
the shortest text's integer in another numeric type or in a file that cannot have been float32, two of the forms in one file, or any other number
that rounds to that float32.

**Tests.** In `tests/model/test_category_identity.py`: `test_float32_in_another_file_does_not_merge_identifiers` and
`test_exact_values_are_distinct_categories`.

**Cost.** `SplitProfile` has `float32_spellings` and `exact_spellings` instead of `float32_columns`. The int64 123456790 and the float32 123456792
are two categories, as in 0.3.0, even if one is a cast of the other. Time was not measured.
