# Without a root, a sweep missed a correction between its candidates

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** Late clicks were added to a worker's file during a sweep. It exited 0, and named the one candidate of the former labels best.

**Cause.** A sweep compares `files_digest`, which covered only the leader's listing.

**Fix.** It also covers the content that the workers have stated.

**Test.** `test_candidates_have_one_files_digest_unless_a_shard_is_corrected` in `tests/nodes/coordinator/test_private_disk_history.py`.

**Cost.** On workers' disks, the digest changes during an attempt, once they have stated their content.
