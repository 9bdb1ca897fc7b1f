# The directory `KEY=` was a null

- **Found by:** a model that wrote none of the code, testing clients and connectors.
- **Symptom:** `k <> 'de'` omitted the rows whose key is an empty text, unlike DuckDB on the source rows.
- **Cause:** An empty value counted as a null, but Arrow writes a null as `__HIVE_DEFAULT_PARTITION__`.
- **Fix:** In a plain file's path it is an empty text. Beside a number or a time it is still missing.
- **Test:** `tests/datasets/tables/test_partition_values.py::test_empty_text_in_a_directory_is_not_null`.
- **Cost:** `IS NULL` no longer selects such a directory.
