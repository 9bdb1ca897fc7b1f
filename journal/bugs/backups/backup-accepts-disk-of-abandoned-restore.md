# A backup took the disk of an abandoned restore by release 0.5.0 as current (partly open)

Found by a model that wrote none of the code, testing [the separation of such disks](second-restore-shares-cluster-id.md).

**Symptom.** That disk had the cluster's `cluster_id` and more commits, so it lacked nothing by its numbers. Its backup had no omissions, and lacked the model in service.

**Fix.** A ready replica has every commit that was indexed before it was asked, so a source with more is of another history. One with fewer was already refused.
One with equally many must have the same root, whose digest covers the versions and the control state. `/readyz` states it as `root_digest`.

A replica of release 0.5.0 states no root. The backup then waits for a ready replica that does. If there is none, the source must have the
answer's `latest_version` and `revision`. No commit can race with that comparison: the source had indexed its commit before the request, and the replica
reads both values after its confirmation and before its commit count.

| Cluster of real release 0.5.0 | Before | After |
|---|---|---|
| Abandoned disk with as many commits (19), which had published a further model | Passes | Refused |
| Abandoned disk with as many commits (16), which had stored other schedules as often | Passes | Passes |
| Disk of a running or a just stopped replica | Passes | Passes |
| 45 backups of three replicas during publications and schedule changes | Not run | All pass |

**Failed attempt.** Comparing only the numbers let the disk pass while both had equally many commits.

**Open.** While every ready replica runs release 0.5.0, two histories with equal `sequence_number`, `latest_version` and `revision` pass for each other.
A backup has no token, and without one that release serves only `/healthz`, `/readyz`, the OpenAPI description and the dashboard's static files.
Their other fields depend on the process, the release or the backup that both restores share. Let histories A and B have equal counters, as in the second row.
The backup of A's disk gets the same bytes whether A or B is running, so a rule that refuses it beside B also refuses it beside A, where it is healthy.
An unready replica's root is not used, because that replica may be the one with the abandoned disk. Upgrading one ready replica closes the gap.

**Tests.** `test_no_replica_copies_a_disk_of_another_restore_by_release_0_5` in `tests/storage/test_cluster_identity.py`, and
`test_disk_of_another_history_with_as_many_commits_is_no_source` in `tests/storage/test_stale_sources.py`.
`tests/storage/test_sources_beside_0_5.py` has the answers of release 0.5.0. Its `test_source_of_another_history_with_equal_counters_is_refused` is an expected failure.

**Cost.** One more field in `/healthz` and `/readyz`. While no ready replica states a root, a backup waits for a silent one until its request times out, at most 15 s.
