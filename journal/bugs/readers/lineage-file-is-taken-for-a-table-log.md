# A lineage file was taken for a table's log

- **Found by:** a model that wrote none of the code, testing the fixes of readers, categories and evaluation.
- **Symptom:** `.metadata/lineage.json`, which named only `s3://raw/events.csv`, made `train` refuse the directory `data` beside it.
- **Cause:** [Any data path in a hidden directory with such a name](table-log-above-a-keyless-directory.md) counted as a log.
- **Fix:** The search of those directories is deleted. Requiring one of the directory's own files would still refuse a record of a job's outputs.
- **Test:** `test_hidden_directory_that_is_no_log_is_skipped` in `tests/datasets/test_known_issues.py`.
- **Cost:** A log of an unknown format in such a directory is missed again.
