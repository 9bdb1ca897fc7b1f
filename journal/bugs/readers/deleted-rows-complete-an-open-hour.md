# A partition whose rows were all deleted completed the earlier hours

Found by a model that wrote none of the code, testing tables and readers.

**Symptom.** After a merge-on-read delete of a misdated row, the schedule published an hour with its first 200 rows. With `job-commit`, it
waited for the empty partition.

**Cause.** A partition counted if it had any file.

**Fix.** `PartitionCompletion` counts the rows that remain after deletions, in the later partition and in the candidate itself.

**Test.** `test_partition_whose_rows_are_all_deleted_is_no_evidence`.

**Cost.** The files of both partitions are listed at each check. A later partition with equality deletes is no evidence until it is
compacted. The time was not measured.
