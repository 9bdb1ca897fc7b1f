# A renamed Iceberg partition column was null in files that do not store it

Found by a model that wrote none of the code, testing connectors.

**Symptom.** After a migration from Hive and a rename of the identity partition column, `--where "market = 'de'"` trained on 1,000 of 5,000 rows, without an error.

**Cause.** A file's partition values had only the name of the partition field, which a column's rename does not change. The column then looked like one that was added later.

**Fix.** An identity field's value also has the current name of its source column.

**Test.** `test_identity_column_has_its_partition_value_in_files_that_do_not_store_it` in `tests/datasets/tables/test_partition_values.py`.

**Cost.** One more value for each file of a table whose field and column differ in name; not measured.
