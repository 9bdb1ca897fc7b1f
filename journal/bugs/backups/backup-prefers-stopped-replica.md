# A backup takes the last failure from a stopped replica

**Found by** a model that wrote none of the code, testing the latest fixes to requests and backups.

**Symptom.** One of three replicas was killed, and a retrain then failed without saving a version. After a backup of the state
directory was restored, `status` reported no problem.

**Cause.** The replicas' copies of the schedules had the same order key, so the first source's was kept.

**Fix.** A copy holds the time at which its last failure finished, which breaks the tie.

**Test.** `test_copy_with_the_last_failure_is_newer_although_no_version_follows_it` in `tests/nodes/coordinator/test_reported_state.py`.

**Cost.** One field with a default. The times are those of the leaders' clocks.
