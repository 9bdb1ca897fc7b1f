# With `--missing indicator`, a cross made the files without one of its columns invalid

- **Found by:** a model that wrote none of the code, testing clients and connectors.
- **Symptom:** The retrain failed with "column 'site' is missing", and passed without `--cross`.
- **Cause:** Unlike the patterns of `ids`, a cross had to match in every file.
- **Fix:** Each of its columns must occur in some file. The rows of the other files have no pair.
- **Test:** `tests/datasets/test_added_columns.py`: `test_cross_has_no_id_in_a_file_that_lacks_one_of_its_columns` and `test_cross_of_a_column_that_no_file_has_is_refused`.
- **Cost:** None expected; not measured.
