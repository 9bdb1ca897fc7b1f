# A fault test expected a renewal's version in `latest`

**Found by** a CI run: `test_reader_gets_no_older_version_from_a_replica_that_is_catching_up` failed with `assert 16 >= 17`, which looks like a stale read.

**Cause.** The test compared the restarted replica's `latest` with the highest version that any reader had seen, also by number. A renewal has a number, but does not move `latest`.
The test therefore failed if the last version before the restart was a renewal, and no round was committed during the restart.
Of 80 restarts under load, 7 followed a renewal, and another one had no new round. With no retrain running, all 12 restarts after a renewal served the preceding version, four of them 16 after 17,
and the checker of all promises found no violation. That the CI run's version 17 was a renewal is inferred, because its archive was not kept.

**Fix.** The test reads from the archive whether the seen version is a renewal, and then expects the preceding publication or a later version. In every other case the bound is unchanged. So are the workload and the timing.

**Test.** The same one.

**Cost.** None.
