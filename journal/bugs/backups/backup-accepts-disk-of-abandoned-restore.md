# A backup took the disk of an abandoned restore by release 0.5.0 as current

Found by a model that wrote none of the code, testing [the separation of such disks](second-restore-shares-cluster-id.md).

**Symptom.** That disk had the cluster's `cluster_id` and more commits, so it lacked nothing by its numbers. Its backup had no omissions, and lacked the model in service.

**Fix.** A ready replica has every commit that was indexed before it was asked, so a source with more is of another history. One with fewer was already refused.
One with equally many must have the same root, whose digest covers the versions and the control state. `/readyz` states it as `root_digest`.

**Failed attempt.** Comparing only the numbers let the disk pass while both had equally many commits.

**Limit.** A replica that runs release 0.5.0 does not state its root.

**Tests.** `test_no_replica_copies_a_disk_of_another_restore_by_release_0_5` in `tests/storage/test_cluster_identity.py`, and
`test_disk_of_another_history_with_as_many_commits_is_no_source` in `tests/storage/test_stale_sources.py`.

**Cost.** One more field in `/healthz` and `/readyz`.
