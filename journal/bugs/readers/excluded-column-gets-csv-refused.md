# An ambiguous cell in an excluded column got a CSV file refused

**Found by.** A model that wrote none of the code, testing [an earlier fix](ambiguous-backslash-escapes.md).

**Symptom.** A Spark file with `\"` in one excluded column and `\\nas` in another was refused, although both readings give one model.

**Cause.** The ambiguity was an error of the whole file.

**Fix.** Both readings have the same rows and fields, so the file is parsed. A column that is read is refused if it has two backslashes
outside quotes, and the error names the column and the line.

**Tests.** `tests/cli/test_csv_ambiguity.py`, and `test_escapes_outside_quotes_are_removed_in_every_row` in `tests/readers/test_csv.py`.

**Cost.** `train` does not divide a single such file among its workers, because the parts would hold every column. One worker reads it.
