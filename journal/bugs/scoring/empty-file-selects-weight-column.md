# An empty file made `evaluate` require the weight column

A model that wrote none of the code found it, testing empty files. If only a file without rows had the model's weight column,
`evaluate` selected the column and refused the other files.

**Cause.** `has_column` read the schemas of all files, although the columns of an empty file are otherwise ignored.

**Fix.** It skips a file that satisfies `is_empty_file`. A CSV file never does, so a CSV header without rows still selects the
column. `--weight ''` overrides that.

**Test.** `test_weight_column_of_an_empty_file_is_ignored` in `tests/cli/test_evaluate.py`. Its CSV case is an expected failure.

**Cost.** Files with the column are opened once more, up to the first that has rows. Not measured.

A CSV file with only a header still counted. `has_column` now asks the table for a row, whatever its format.
