# Equal categories in two files became two

**Found by** a model that wrote none of the code, testing the fixes of category identity.

**Symptom.** Three values made six categories in two cases: CSV files with `1.2345679e+08` and `123456792`, and Parquet files with float64 prices
and their cast to DECIMAL(38, 18). An [attempted fix for long decimals](../readers/long-decimals-merge-into-one-category.md) caused the second.

**Cause.** Both forms of the float32 counted as distinct texts. The shortest text of a float was compared with a decimal's digits as if both were exact.

**Fix.** The forms of a float32 are not distinct texts unless there is [evidence of exact ids](float32-file-merges-integer-ids.md). The separation of long
decimals is undone.

**Test.** `test_equal_values_in_several_files_are_one_category` in `tests/model/test_category_identity.py`.

**Cost.** Scalar decimals that share a float64 are one category again.
