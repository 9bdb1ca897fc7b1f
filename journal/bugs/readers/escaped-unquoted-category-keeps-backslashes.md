# Escapes outside quotes stayed in categories

Found by a model that wrote none of the code, testing the fixes of the readers. In a file from pandas with `escapechar`,
`55\" tv` and `CORP\\sales` kept their escapes, and 1,977 of 4,000 scores were wrong.

**Cause.** The fix for [Spark's files](backslash-is-removed-from-unquoted-category.md) made every backslash outside quotes
text, but MySQL and Python escape there too.

**Fix.** `detect_quoting` chooses among three quotings for the whole file. Escapes apply outside quotes if a row is well
formed only with them, or if the file has `\"` inside quotes and every backslash outside them is part of `\\` or `\N`.

**Test.** `tests/readers/test_csv.py::test_escapes_outside_quotes_are_removed_in_every_row`

**Cost.** The scan of a file with escapes matches up to five patterns instead of two; not measured. A Spark file that has
`\"`, and whose unquoted backslashes all come in pairs, has the bytes of a pandas file and was read as one
until [a later fix](ambiguous-backslash-escapes.md).
