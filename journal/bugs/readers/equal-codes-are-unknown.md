# Two columns with the code NA were not equal

Found by a model that wrote none of the code, testing the fixes of conditions on untyped cells.

**Symptom.** `src = dst` omitted the rows in which both were `NA`, although `src = 'NA'` selected them.

**Cause.** Two untyped cells are compared as numbers if both convert, and `NA` converts to a missing number.

**Fix.** `NA` is text in a directory's name, and in a CSV column that has other text in that span of rows. A span with only `NA` and numbers still reads it as missing.

**Test.** `test_code_that_also_marks_a_missing_number_equals_itself` in `tests/row_filter/test_containers.py`.

**Cost.** The time was not measured.
