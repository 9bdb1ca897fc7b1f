# A standard CSV file was read with backslash escapes

Found by a model that wrote none of the code, testing the fixes of the readers. In a file from pandas' default `to_csv`, two
cells of an excluded column removed backslashes from a categorical one, and 1,993 of 4,000 scores were wrong.

**Cause.** After a cell such as `a\"b`, the scan with backslash escapes lost track of the quotes. A later line inside a quoted
value then passed for a row with escaped delimiters, which decided the file's quoting at once.

**Fix.** The standard scan runs beside it. A line that is inside standard quotes, or that starts standard rows, counts only if the
file is not standard CSV as a whole. Of 4,000 generated files, the 89 standard ones that were misread are now correct, and no other
result became wrong. 400 files that were written with an escape character are still misread or refused, against 787 in 0.3.0.

**Test.** `tests/readers/test_csv.py::test_standard_file_keeps_its_backslashes`

**Cost.** One more scan of the text before such lines. Not measured.
