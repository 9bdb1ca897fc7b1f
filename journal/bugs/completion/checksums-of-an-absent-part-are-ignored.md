# A snapshot passed although the checksums of an absent part showed the gap

Found by a model that was listing the evidence of an incomplete snapshot that a listing already holds.

**Symptom.** A directory with `.part-00001-JOB.csv.crc` but without that part was listed as complete. A copy in the order of the names has the checksums and `_SUCCESS` before any part.

**Cause.** Hidden files were skipped.

**Fix.** The listing fails as for an absent file while checksums have no part, and the snapshot has another part of the same job. Those of another job, which `rm *` leaves, are ignored.
With a manifest, the part counts as missing data as before.

**What remains.** Names without a UUID were compared at first, which [refused complete directories](stale-checksums-refuse-complete-directory.md). The checksums of a lost `part-r-00002`
equal those of an earlier job. `test_lost_part_without_a_job_id_is_missing` is an expected failure.

**Test.** `test_part_whose_checksums_remain_is_missing` in `tests/readers/test_hadoop_checksums.py`.

**Cost.** Whoever deletes a part on purpose must delete its checksums too, and the error says so. No request is added to a complete snapshot.
