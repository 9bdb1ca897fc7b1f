# One file with `1` and `1.00` made the files that store integers invalid

- **Found by:** a model that wrote none of the code, testing the fixes of readers, categories and evaluation.
- **Symptom:** A CSV file of 60 rows, appended from two exports, made `train` refuse four healthy Parquet files.
- **Cause:** [Two spellings in one file](zero-decimals-merge-categories.md) chose the type `exact_text`, under which the integer 1 is ambiguous.
- **Fix:** The type is removed. No release had it.
- **Rejected:** ignoring the spellings beside a file of numbers. With only CSV files, the same 60 rows gave a model whose `predict` refused integers (reproduced), so one hour could break its servers.
- **Test:** `test_appended_exports_with_other_zero_decimals_keep_a_column_integer` in `tests/model/test_exact_categories.py`.
- **Cost:** The codes `1` and `1.000` are one category again.
