# `--ids` refused a UUID column that PyIceberg or `pyarrow` wrote

- **Found by:** a model that wrote none of the code, testing tables.
- **Symptom:** Exit status 2: the column has type `extension<arrow.uuid>`.
- **Cause:** `is_id_type` did not know the extension type.
- **Fix:** It is a column of the `id_type` `uuid`.
- **Test:** `tests/ids/test_id_types.py`: `test_files_that_differ_in_type_train_one_coefficient_for_each_uuid`.
- **Cost:** None.
