# `served_evaluation` ignores a column that only unsampled files have (open)

- **Found by:** a model that was checking the limit of [an earlier fix](served-evaluation-fills-absent-column-with-mean.md).
- **Symptom:** One small file of five had a column of the model in service, which the retrain omitted. The log-loss was 0.447, against 0.392 in `evaluate`.
  The gate scores that model in the same way (inferred from the code).
- **Cause:** The sampled schemas lack the column, so it counts as having left the files, and every row gets its training mean.
- **Failed attempt:** counting each column of a model that allows missing cells as present gave the loss of `evaluate`. But the gate then rejected a healthy window of 3
  whose newest hour had lost a column, at 0.620 against 0.564, because the older hours still had it.
- **Not built:** a report from the workers of which files have such a column, after which the retrain would start again.
- **Test:** `test_omitted_column_of_only_an_unsampled_file_is_scored_as_in_evaluate` in `tests/validation/test_served_evaluation.py` is an expected failure.
