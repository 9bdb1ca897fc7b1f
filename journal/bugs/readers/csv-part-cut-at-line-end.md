# A CSV part that was cut at the end of a line, or emptied in an object store, lost rows (partly open)

**Found by.** These were the open parts of [two](truncated-csv-part-is-skipped.md) [earlier](empty-spark-partition-on-s3-is-refused.md) bugs.

**Symptom.** The remaining rows counted as the whole snapshot, although Hadoop's checksums of the whole part lay beside it.

**Cause.** `.NAME.crc` was consulted only for a local file of 0 bytes.

**Fix.** Where that file exists, a CSV file must have as many blocks as it has checksums, and the last block must match. In an object
store, this applies to files named `part-*`, and to those of 0 bytes among them.

**Test.** `tests/readers/test_hadoop_checksums.py`, on a local directory and on S3.

**Cost.** One more request each time a remote CSV part is opened, and four if it has checksums. A part that was edited on purpose is
refused until its `.crc` file is deleted.

## No fix is possible without checksums or a manifest

The first lines of a CSV file are exactly the bytes that the same writer produces for a shorter table. An emptied part has the name and
the bytes of Spark 2's empty partition, which has no header even if the other parts do. So the damaged directory equals a healthy one, and a
reader that refuses the first refuses the second. An empty `_SUCCESS` adds nothing. The one that S3A's committers write is not read: as far
as we know it lists names but no sizes, which we did not check against Hadoop. Two expected failures in `tests/readers/test_known_issues.py` show both cases.

Since neither Spark nor Hadoop writes the name `part-00001.csv`, such an empty object is refused too. [Every checksum](hadoop-checksums-are-not-compared.md) is now compared,
and [a cut within the last cell](csv-part-cut-within-its-last-cell.md) is detected.

An emptied remote part is now [refused unless it has a name of Spark](../../decisions/shard-registrations.md#damage-that-equals-healthy-data).
