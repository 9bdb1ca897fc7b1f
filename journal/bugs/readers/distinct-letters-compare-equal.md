# Two CSV columns of letters compared F equal to N

Found by a model that wrote none of the code, testing the fixes of conditions on untyped cells.

**Symptom.** `a = b` selected 1,200 rows of a CSV file and 400 of the same rows in Parquet.

**Cause.** Two untyped cells are compared as numbers if both convert, and F, N, T and Y convert as booleans.

**Fix.** Two letters are text. Beside a number, a letter is a boolean only if its column holds nothing else in that span of rows, so PostgreSQL's
`t` and `f` still match 1 and 0.

**Test.** `test_letter_codes_are_text` in `tests/row_filter/test_containers.py`.

**Cost.** A boolean column of T and F no longer equals one of Y and N. The time was not measured.
