# `served_evaluation` ignored a column that only unsampled files have (open for a slow worker without a root)

- **Found by:** a model that was checking the limit of [an earlier fix](served-evaluation-fills-absent-column-with-mean.md).
- **Symptom:** One small file of five had a column of the model in service, which the retrain omitted. The log-loss was 0.447, against 0.392 in `evaluate`.
  The gate scored that model in the same way (inferred from the code).
- **Cause:** The sampled schemas lacked the column, so it counted as having left the files, and every row got its training mean.
- **Fix:** If the model in service allows missing cells, and the sample lacks one of its columns, the leader looks for that in every file of the newest snapshot.
  Without a root, each worker looks in its own files. Workers of release 0.5.0 ignore the new field of the assignment.
- **Failed attempt:** counting each column of a model that allows missing cells as present gave the loss of `evaluate`. But the gate then rejected a healthy window of 3
  whose newest hour had lost a column, at 0.620 against 0.564, because the older hours still had it.
- **Tests:** `test_omitted_column_of_only_an_unsampled_file_is_scored_as_in_evaluate` and `test_omitted_column_of_only_an_unsampled_file_is_found_on_a_workers_disk` in `tests/validation/test_served_evaluation.py`.
- **Cost:** While such a column has left the files, each retrain reads every schema: 2.0 s for 2,000 local files of 50 columns, on a loaded machine. Without a root,
  so does each worker whose own files lack the column. Object stores were not measured.
- **Limit:** A worker's search ends after 5 s, so that its inventory is not late, and the leader's once no file has been read for 10 s. A column that was not found by then gets its mean.
  `test_worker_reports_a_column_that_its_search_reaches_after_the_timeout` in `tests/readers/test_schema_search.py` is an expected failure.
