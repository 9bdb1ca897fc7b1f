# The categories `1.1` and `1.10` merged if they were in different files

## Found

It was a known limit, which a model that wrote none of the code reproduced: versions with click rates of 0.05 and 0.4 got one
score.

## Cause

Two spellings of one value stayed distinct only if one split had both, because the profile did not say whether a spelling
came from text.

## Fix

Two texts are two categories wherever they are. A profile lists the spellings that come from number or boolean columns, and
only those join a text with their value. Scoring is unchanged, so stored models score as before.

## Test

`tests/model/test_cell_meaning.py::test_spellings_are_merged_unless_the_column_distinguishes_them`, and
`tests/cli/test_partitioning.py::test_model_does_not_depend_on_files_row_groups_or_workers`.

## Cost

`07` in one CSV file and `7` in another are now two features, as they always were in one file. The agreement test therefore
writes its training files with one text format for each numeric category. The profile's message changed.
