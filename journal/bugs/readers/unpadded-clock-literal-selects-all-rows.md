# An unpadded clock time selected every row

Found by a model that wrote none of the code, testing the fixes of conditions on untyped cells.

**Symptom.** `ts < '9:00'` selected all CSV cells such as `17:30`.

**Cause.** Only a cell, and not a literal, was checked for a time whose text does not sort as its value.

**Fix.** Such a literal is refused in an order comparison with a cell that starts with a digit.

**Test.** `test_time_that_would_be_read_in_part_is_refused` in `tests/row_filter/test_containers.py`.

**Cost.** Such a comparison of texts needs `TEXT`.
