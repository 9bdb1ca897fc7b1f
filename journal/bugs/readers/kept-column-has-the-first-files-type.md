# `predict --keep` refused a key with a null partition, and an added column

- **Found by:** a model that wrote none of the code, testing tables and evaluation.
- **Symptom:** The command failed if the first file's key was null, or if a table's earlier files lacked the column.
- **Cause:** The output had the first file's type, and every file needed the column.
- **Fix:** A null type is completed from the other files. In a table, or with a model that allows missing cells, a column that only other files have is null.
- **Test:** `tests/datasets/tables/test_partition_values.py::test_predict_keeps_an_added_column_and_a_key_with_nulls`.
- **Cost:** Further footers are read in these cases only. Not measured.
