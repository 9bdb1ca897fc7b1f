# `where` on a numeric column that most of a table's files predate was refused

- **Found by:** a model that wrote none of the code, testing conditions on tables.
- **Symptom:** The later files were invalid for an extra column.
- **Cause:** Earlier files read the column as a constant null, which is no feature, and outvoted the others.
- **Fix:** Such files do not vote, and the search continues, through up to about 1,000 files, until one has the column.
- **Test:** `tests/datasets/test_known_issues.py::test_where_accepts_a_numeric_column_that_was_added_to_a_table`.
- **Cost:** Further footers are read in that case only. Not measured.
