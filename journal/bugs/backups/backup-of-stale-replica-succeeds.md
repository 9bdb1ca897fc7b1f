# A backup of a stopped or cut-off replica succeeded without the newer versions

**Found by** a model that was fixing backups. A daily backup of a replica that had stopped exited 0, and ended at that replica's last version.

**Cause.** `backup` read only the disk, and a disk is the same whether the others continued or stopped with it.

**Fix.** Each replica stores the deployment's URLs and CA certificate in `history/replicas`. `backup` asks their `/readyz`, which needs no token.

| Answers | Result |
|---|---|
| One replica is ready, or all answer | The source has 10 s to reach their version and schedule revision. Otherwise the error names what it lacks |
| Some answer, and none is ready | An error after 10 s, because a silent replica may have continued |
| None | Exit status 0, with a notice. This is a cluster that was shut down, or the rebuild from the last disk |

Nothing is asked if the directory holds every replica. `--skip-damaged` turns the errors into omissions.

**Rejected.** A heartbeat file shows a cut-off replica, but not whether the others continued after a stopped one. Refusing every stopped replica
breaks the documented rebuild.

**Test.** `tests/storage/test_stale_sources.py` and `tests/storage/test_restore_continuity.py`, both on processes. The latter takes seeded backups under
load, faults and expiry, and compares each restored cluster's next retrain, verdict and schedule with the original's.

**Cost.** One more file, and `schedule_revision` in the health response. The wait is up to 5 s if no machine accepts a connection, and 15 s if one
hangs (the timeouts; not measured). A replica that was both stopped and out of reach of all others gets only the notice, and one that this release has
never started gets no check.

**Closed** by [cluster identity and proven backups](../../decisions/cluster-identity.md).
