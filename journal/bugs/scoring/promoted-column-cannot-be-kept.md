# `predict --keep` failed on a table's column that was promoted to a wider type

Found by a model that wrote none of the code, testing connectors.

**Symptom.** After a promotion from int to long, or from float to double, the command ended with "cannot be kept with type int32".

**Cause.** The output took the first file's type. Only nested types were completed from the other files.

**Fix.** A table's kept column has the widest type of its files. Timestamps are exempt, because a finer unit has a smaller range.

**Test.** `test_predict_keeps_a_promoted_column` in `tests/datasets/tables/test_partition_values.py`.

**Cost.** The footer of each of a table's files is read once more for each kept column; not measured.
