# A Delta table with a Spark ML vector column could not be opened

Found by a model that wrote none of the code, testing tables and readers.

**Symptom.** `train` exited with "DataType udt is not supported".

**Cause.** `deltalake` parsed the schema, and refuses user-defined types.

**Fix.** The schema is [read from the log](table-log-ignores-the-stores-settings.md), and such a type is its `sqlType`.

**Test.** `test_delta_column_of_spark_vectors`, with a log in Spark's form that the test writes.

**Cost.** None.
