# `evaluate --by` refused a column that was added to a table

Found by a model that wrote none of the code, testing connectors.

**Symptom.** It ended with "column 'device' of --by is missing", although `predict --keep` and `--where` accept that column.

**Cause.** Absent columns were added as nulls only for the models' inputs.

**Fix.** The columns of `--by` follow the rule of `--keep`: null in a table's earlier files, or in any file if the model allows missing cells.

**Test.** `test_evaluation_by_an_added_column_has_a_null_segment` in `tests/datasets/tables/test_partition_values.py`.

**Cost.** None if every file has the column.
