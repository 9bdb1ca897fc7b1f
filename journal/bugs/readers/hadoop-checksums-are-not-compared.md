# Corrupt bytes loaded although the file had checksums (partly open)

Found by a model that wrote none of the code, altering single bytes: 833 of 2,500 Parquet files and 1,109 of 2,500 Arrow files loaded.

**Cause.** Parquet's page checksums and a manifest's hashes were verified. Hadoop's `.NAME.crc` was compared only with the last 512 bytes of a CSV file, and an ETag with nothing.

**Fix.** Each read of a local file of any format, or of a remote file named `part-*`, is expanded to the chunks of its `.crc` file and compared. An object that is read from start to end is
compared with an ETag that has the form of an MD5. Encrypted objects have such ETags that are no MD5, so a mismatch is a fault only if a second read differs.

**Tests.** `tests/readers/test_hadoop_checksums.py` and `tests/readers/test_etag_checks.py`.

**Cost.** Reading all 50 columns of a cached Parquet file of 200 MB on one core took 0.45 s with its `.crc` file, and 0.09 s without (best of three). The comparison holds the GIL.
Opening a remote part takes one more serial request, which overlaps for the small Parquet files of one split. With checksums, it takes one more for each of its own. That time was not measured. The MD5 was not measured. A store whose ETags are no MD5 costs each process one read of one object.

## What remains

- Without any checksum, a flipped bit of a float gives exactly the file that a writer produces for the other value. No reader can refuse one and accept the other.
- A store's checksum is computed from the uploaded bytes, so it matches a file that was damaged earlier. It covers the whole object, so it cannot verify the ranges of Parquet's columns.
  A multipart ETag, and the checksums of GCS and Azure, which Arrow does not list, are not used.

`test_flipped_bit_in_a_parquet_page_is_refused` in `tests/datasets/test_known_issues.py` has an expected failure for the first, and `test_permanent_corruption_is_detected_with_a_sampled_fingerprint`
in `tests/readers/test_read_faults.py` is one for a manifest of format 1 or 2, which holds no hash of the other bytes.
