# Reports of starting replicas timed out, and a restart never finished

**Found by** a model that wrote none of the code, testing the fixes of the replicas' recovery. The
[fresh log in each report](starting-replica-reports-stale-log-and-loses-version.md) introduced it.

**Symptom.** Five healthy replicas on one busy core were still down 70 s after a restart of all. Release 0.3.0 took 15 s.

**Cause.** Each report decoded the log since the last snapshot, which took 0.2 to 0.5 s of processor time. The peers' requests timed
out, so they saw no disk and did not start. The wrong guess had been that a timeout only causes a retry.

**Fix.** `LogReader` remembers the offset of the last frame, and decodes only what the member has appended. A cache by modification
time was rejected, because a write within the clock's resolution would be missed.

**Test.** `test_repeated_read_of_a_log_decodes_only_the_appended_records` in `tests/storage/consensus/test_member.py`.

**Cost.** None. A report reads 1 MiB.
