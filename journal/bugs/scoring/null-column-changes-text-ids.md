# A file without any id changed the text ids of the other files

- **Found by:** a model that wrote none of the code, testing the fixes of readers, categories and evaluation.
- **Symptom:** An older hour had only nulls in an id column of boolean type, and `007` and `7` of the newest hour shared a coefficient. With a binary type, `7.0` was no longer `7`. A file of the newest hour did the same.
- **Cause:** [Every sampled schema counted](window-has-two-ids-for-one-value.md), although a writer chooses any type for a column of nulls.
- **Fix:** If the sampled files differ in a column's type, one that overrides text counts only if such a file has a value.
- **Limit:** the type is omitted if only unsampled files have its values.
- **Test:** `test_column_of_only_nulls_does_not_change_the_text_ids_of_other_files` in `tests/ids/test_window_types.py`.
- **Cost:** Only if the types differ: up to 32 more schema reads, and a read of the column up to its first value. Not measured.
