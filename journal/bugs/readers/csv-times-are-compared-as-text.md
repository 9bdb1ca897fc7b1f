# `where` compared a CSV file's times as text

Found by a model that wrote none of the code, testing tables and readers.

**Symptom.** `ts >= '2027-03-01 07:00:00'` selected all 3,000 rows of a CSV file from Polars, and 900 of the same rows in Parquet.
`KEY=VALUE` directories had the same fault.

**Cause.** Two texts were always compared as text, although a CSV cell or a directory's value has no type.

**Fix.** For such a cell, a quoted literal is also compared as a number or a time. If the results differ in a row that the rest of the
condition does not decide, the condition is refused, and pruning keeps the file. The remedies are `TIMESTAMP '...'`, an unquoted number, and
the new `TEXT '...'`. Dates with the year last are recognized only to refuse their order.

**Test.** `test_untyped_spellings`, which compares with DuckDB.

**Cost.** Some conditions that ran are now refused. Each distinct cell is parsed if the literal may be a number or a time; the time was not
measured.
