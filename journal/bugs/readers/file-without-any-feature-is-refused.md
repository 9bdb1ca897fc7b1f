# With `--missing indicator`, a file that lacked every feature was refused

The generated test of option pairs (`tests/differential/test_option_pairs.py`) found it. A model had one id column and no dense feature, and one file of each
hour predated that column. `train --missing indicator --ids ad` exited 2 with "no feature is selected", although the manual says that such a column is missing in
the files that lack it. A model with one numeric or categorical feature failed in the same way.

**Cause.** Two checks assumed that every file has a feature. `list_selected_columns` refused an empty selection, and `narrow_settings` kept the unmatched patterns of
`features` if none matched, because an empty list selects every column.

**Fix.** With `missing`, a file may select no column. `find_feature_names` refuses a snapshot in which no file has a feature, and a pattern must still match in some file.

**Failed attempts.** None.

**Test.** `tests/cli/test_file_without_features.py`, which compares the model with that of a file whose column is null.

**Cost.** Not measured. No read is added.
