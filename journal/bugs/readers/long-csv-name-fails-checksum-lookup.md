# A CSV file with a long name failed in the lookup of its checksums

**Found by.** A model that wrote none of the code, testing [an earlier fix](csv-part-cut-at-line-end.md).

**Symptom.** `train` failed with `ENAMETOOLONG` for a CSV file whose name has 254 bytes.

**Cause.** `.NAME.crc` is 5 bytes longer than the name, and only a denied access counted as an absent file.

**Fix.** A name or an object key that is too long, and a cycle of symbolic links, count as absent too. An I/O error or an outage still
makes the file unavailable, because a later attempt can read checksums that may show a truncation.

**Tests.** The last four in `tests/readers/test_hadoop_checksums.py`.

**Cost.** None.
