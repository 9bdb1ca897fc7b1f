# `where` refused a table's file that predates one of its columns

Found by a model that wrote none of the code, reproducing the known issues.

**Symptom.** After a column was added to a table, a condition on it failed with "column of where is missing".

**Cause.** The condition was checked against each file's schema instead of the table's.

**Fix.** A column of `where` that the table's schema has and the file lacks is a constant null.

**Test.** `test_where_reads_an_added_column_as_null_in_earlier_files`, which was an expected failure.

**Cost.** The table's column names are decoded once more for each file. The time was not measured.
