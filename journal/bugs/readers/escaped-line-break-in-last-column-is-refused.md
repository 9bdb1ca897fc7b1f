# An escaped line break in the last column was refused

Found by a model that wrote none of the code, testing the fixes of the readers. `train` named the value's second line as a
row with too few fields.

**Cause.** The first line is a whole row by the standard, and each row chose its quoting alone.

**Fix.** Such a row [decides the file's quoting](escaped-unquoted-category-keeps-backslashes.md). A Windows path that ends a
line does not, because the next line is a whole row.

**Test.** `tests/readers/test_csv.py::test_backslash_outside_quotes_is_an_escape_only_if_a_row_needs_it`

**Cost.** A file with a backslash before a delimiter or a line break is read twice. Not measured.
