# An empty CSV partition on S3 was refused

Found by a model that wrote none of the code, testing the fixes of the readers. A `part-*.csv` of 0 bytes failed the
snapshot.

**Cause.** [Its exception](truncated-csv-part-is-skipped.md) needed a `.crc` file, which S3A never writes.

**Fix.** A remote part of 0 bytes is an empty partition, because an upload is atomic.

**Test.** `tests/readers/test_object_store.py::test_empty_partition_is_skipped_without_a_checksum_file`

**Cost.** A part that was emptied before its upload is noticed only with a manifest or [its `.crc` file](csv-part-cut-at-line-end.md).
