# One flipped bit in an Arrow file ended every worker

## Found

By a model that wrote none of the code, testing the readers. The file was offered to each worker in turn, and each died of
SIGSEGV.

## Cause

Batches had only the validation that does not read offsets and indices, which Arrow's kernels then trusted.

## Fix

`validate_batch` validates the selected columns in full. The text of a CSV file's parts is validated as bytes, because its
encoding has an error message of its own.

## Test

`tests/readers/test_corruption.py::test_flipped_bits_never_end_the_process` measures, loads, profiles and scores 250 damaged copies of
each of 18 kinds of file, in a process with a timeout and an `RLIMIT_DATA` of 4 GiB.

## Cost

One pass over the selected text, dictionary and list columns. Not measured. An Arrow string that is not UTF-8 is now invalid.
