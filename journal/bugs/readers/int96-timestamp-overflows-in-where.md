# `where` read the INT96 timestamp 9999-12-31 as 1816

Found by a model that wrote none of the code, testing tables and readers.

**Symptom.** `campaign_end > '2027-03-01'` selected 1,000 of 4,000 rows of a file in Spark's default encoding, with exit status 0.

**Cause.** Arrow converts INT96 to nanoseconds by default, which overflow outside the years 1677 to 2262.

**Fix.** Both places that opened a Parquet reader now share `open_parquet_reader`, which reads INT96 in microseconds.

**Test.** `test_int96_timestamps` in `tests/row_filter/test_containers.py`.

**Cost.** The nanoseconds of an INT96 value are dropped, also by `predict --keep`. Spark writes none.
