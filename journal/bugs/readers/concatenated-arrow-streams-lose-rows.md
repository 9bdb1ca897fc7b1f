# Only the first of concatenated Arrow streams was read

## Found

By a model that wrote none of the code, testing suspected bugs in the readers. `train` and `predict` used 5,000 of 10,000
rows.

## Cause

Arrow's reader stops at the first end marker, and nothing checked for further bytes.

## Fix

`arrow_batches` reads streams until the file ends, and refuses one with another schema.

Concatenated Parquet and Arrow files lost rows too, if their layouts were equal: the last footer then points at the first
file's rows. They are refused if the unused bytes before the footer hold the end of one file and the start of another.
A first attempt took a Parquet file's offsets from Arrow's accessors, which abort on corrupt statistics, as the test of
flipped bits showed. An estimate from the uncompressed size [missed well-compressed files](self-concatenated-parquet-loses-rows.md).

## Test

`tests/readers/test_corruption.py::test_concatenated_streams_are_read_whole` and `test_concatenated_files_are_refused`

## Cost

A file whose indexes or Bloom filters are larger than its rows has them read when it is opened. Not measured.
