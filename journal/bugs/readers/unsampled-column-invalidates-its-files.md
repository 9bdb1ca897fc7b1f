# With `--missing indicator`, a column that no sampled file had made its files invalid

- **Found by:** a model that was testing added columns.
- **Symptom:** One small file of 100 had a further column, and was refused for it.
- **Cause:** The features came from the schemas of 32 files.
- **Fix:** The profile round, which opens every file, reports further columns. If the newest snapshot has one, the round is repeated with it.
- **Test:** `tests/datasets/test_added_columns.py::test_column_that_no_sampled_file_has_becomes_a_feature`.
- **Cost:** In that case the window is profiled again. Workers of release 0.5.0 report no such column. Not measured.
