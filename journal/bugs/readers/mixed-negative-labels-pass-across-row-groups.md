# Labels 0 and -1 passed in different splits

## Found

By a model that wrote none of the code, testing the readers. 100,000 unlabelled rows of -1 were trained on as non-clicks if
they had their own row group or file.

## Cause

Only the spans of one split were compared.

## Fix

The negative label is a [convention](vectors-of-another-length-are-accepted.md) of the snapshot. The files with the rarer one
are invalid. `evaluate` compares its files too.

## Test

`tests/cli/test_partitioning.py::test_mixed_negative_labels_are_refused_in_any_layout`, and
`tests/cli/test_evaluate.py::test_files_with_different_negative_labels_are_refused`.

## Cost

A file of 0/1 beside one of -1/+1 is now refused, as the same rows always were in one file. A test of `evaluate` that mixed
them now uses each in turn.
