# A CSV file that pandas and Spark write for different cells was read as pandas'

**Found by.** It was the stated cost of [an earlier fix](escaped-unquoted-category-keeps-backslashes.md).

**Symptom.** In a Spark file with `\"` inside quotes, the unquoted cell `\\server` became `\server`.

**Cause.** If all backslashes outside quotes came in pairs, they were taken for escapes. pandas with `escapechar` doubles them, and Spark does not.

**Fix.** pandas quotes only a field with a delimiter or a line break, so any other quoted field shows that the pairs are text. Without one,
both writers give these bytes, and [a column that is read](excluded-column-gets-csv-refused.md) is refused with that cause. A standard file never reaches this decision.

**Tests.** In `tests/readers/test_csv.py`: `test_cell_does_not_depend_on_the_quoting_near_it` and
`test_escapes_outside_quotes_are_removed_in_every_row`, whose ambiguous cases now expect the error.

**Cost.** Of 4,000 generated files, 41 of the 813 from Python's writer with `escapechar` and minimal quoting are now refused. They were read
correctly before. The 2,383 files with standard quoting are read correctly, as before.

## No fix is possible if the file is also standard CSV

400 of those files, all written with `escapechar`, still keep their escapes. Each of the 400 is, byte for byte, what `csv.writer` writes
with its defaults for another table with the same columns: we parsed each one as standard CSV, wrote it again and compared. For example,
`CORP\\sales` is both an escaped `CORP\sales` and a plain cell with two backslashes, as in a UNC path or in JSON. To refuse or to unescape
such a file would do the same to the standard one. `test_escaped_backslash_is_recognized_without_an_escaped_quote` is expected to fail.

**Closed** by [refusing the ambiguous file](../../decisions/csv-ambiguities.md), with an option that settles it.
