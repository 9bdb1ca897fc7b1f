# `served_evaluation` differed from `evaluate` if some files lacked a column

- **Found by:** a model that wrote none of the code, testing clients and connectors, as a difference of 0.1%.
- **Symptom:** The retrain omitted a column of the model in service, which half of the files lacked. The log-loss was 0.532 instead of 0.450.
- **Cause:** A file without the column counted as one in which it is invalid, and got the training mean. `evaluate` scores its cells as missing.
- **Fix:** Such a file's rows get the margin of a missing cell, also in the gate.
- **Limit:** [a column that no sampled file](served-evaluation-misses-unsampled-column.md) of the newest snapshot has counts as having left the files, and gets its mean.
- **Test:** `test_omitted_column_that_a_file_lacks_is_missing_there_as_in_evaluate` in `tests/validation/test_served_evaluation.py`.
- **Cost:** Workers of release 0.5.0 still use the mean. Time was not measured.
