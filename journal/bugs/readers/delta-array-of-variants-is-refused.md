# An array of `variant` values in a Delta table is refused (open)

**Found by** a model that wrote none of the code, testing table formats.

**Symptom.** `train` exits 2 until the column is excluded.

**Cause.** Only a variant column, or a struct's field, is omitted from the features (inferred).

**Not tried.** No fix was attempted.

**Test.** `test_delta_array_of_variants_is_ignored` in `tests/datasets/tables/test_variant_columns.py` is an expected failure.
