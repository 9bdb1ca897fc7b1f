# A CSV part that was truncated to nothing left the denominator

## Found

It was a known limit, which a model that wrote none of the code reproduced: with three of eight parts emptied, a model was
published with coverage 1.

## Cause

An empty `part-*` file was taken for an empty partition.

## Fix

It is now invalid unless something shows that it was written empty: a complete compressed stream, or Hadoop's `.crc` file of
an empty file. PySpark 4.3 was checked: it writes the header into an empty partition, so its output is unaffected.

## Test

`tests/readers/test_snapshots.py::test_csv_part_without_bytes_is_skipped_only_if_it_was_written_so`

## Cost

Empty parts without a header and a `.crc` file must be deleted. A CSV file that is cut at the end of a line still needs a
manifest or [its `.crc` file](csv-part-cut-at-line-end.md) to be noticed.
