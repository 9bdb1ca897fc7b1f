# A pattern did not match a table's added column if `where` used it

Found by a model that wrote none of the code, testing connectors.

**Symptom.** `--categorical 'device_*'` was refused with "match none of the columns", although the exact name worked.

**Cause.** In earlier files the column was supplied as a partition key with a null value, and patterns never select keys.

**Fix.** For patterns it counts as absent from those files, so a later file decides.

**Failed attempt.** As an ordinary column of nulls it was a numeric feature by default, although later files had text in it.

**Test.** `test_pattern_selects_an_added_column_of_where` in `tests/datasets/tables/test_partition_values.py`.

**Cost.** None.
