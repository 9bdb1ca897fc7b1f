# Left-over checksums made a complete directory incomplete

- **Found by:** a model that wrote none of the code, testing the fixes of readers, categories and evaluation.
- **Symptom:** A directory was refused after an empty part had been deleted, or after `rm *` and a MapReduce job with fewer parts.
- **Cause:** [The check](checksums-of-an-absent-part-are-ignored.md) ignored the checksums' size, and took any common suffix for a job's identity.
- **Fix:** Only a UUID identifies a job, and the checksums of 0 bytes do not count.
- **Test:** `test_checksums_of_an_empty_part_or_of_an_unidentified_job_are_ignored` in `tests/readers/test_hadoop_checksums.py`.
- **Cost:** A lost part without a UUID is missed again.
