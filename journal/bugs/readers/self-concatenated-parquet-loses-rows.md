# A well-compressed Parquet file that was concatenated with itself lost half of its rows

**Found by.** It was the open part of [an earlier bug](concatenated-arrow-streams-lose-rows.md).

**Symptom.** 10,000 of 20,000 rows were read, with no error. So were only the rows of a short file before a longer one, if the two
differed only in the size of an unused last column.

**Cause.** The end of the rows was estimated from their uncompressed size. Only the bytes after it were searched for the start of another
file, and only if they could hold all rows again.

**Fix.** The footer states where the last column chunk ends. A file in front adds its size to the gap between there and the footer,
so it ends within that many bytes from the start, and those are searched. Arrow files follow the same rule. A file in front that
ends before the first chunk of the last row group is not searched for, because the rows then fail to decode.

**Tests.** In `tests/readers/test_corruption.py`: `test_well_compressed_parquet_file_that_is_concatenated_with_itself_is_refused` and
`test_concatenation_of_a_short_and_a_long_file_is_refused`.

**Cost.** A local footer is read twice. Page indexes and Bloom filters are in the gap, so a file with one row group and a small
first column has up to as many bytes read when it is opened. Not measured.

**Rejected.** Arrow's accessors of the offsets abort on corrupt statistics. The page decoder's parser is a compiled kernel, which a
replica would have to load, or compile, to count rows. So a regular expression finds the first and the last chunk's fields.
