# New replicas that had copied the archive started a second etcd cluster

**Found by** a model that wrote none of the code, testing the core under faults.

**Symptom.** During a change from {0, 1, 2} to {2, 3, 4}, replica 0 was paused, and replica 2 restarted and then lost its disk. Replicas 2, 3 and 4 formed their own etcd cluster, and answered
that the store was stale. A restart of replica 0 then stopped all reads. After `--force-recovery`, three replicas confirmed version 6 and two version 9.

**Cause.** [The check of the predecessors](replacing-every-replica-starts-empty-history.md) ran only on a disk without commits. The new replicas had copied the archive from replica 2,
but not its set of replicas, which counts only once that replica has finished its own catch-up.

**Fix.** The check also runs on a disk with commits, unless its history has just been restored or the recovery is forced. It passes once the replica has stored or received a set that a quorum has confirmed.
`replica apply` [sends that set](emptied-replica-blocks-replica-apply.md) to the emptied member, and then completed in 3 of 3 runs on real processes.

**Rejected, on paper.** Adopting the set from a replica that is still catching up leaves a race, because the set and the archive arrive in separate requests.

**Test.** `test_copies_of_the_archive_start_no_second_etcd_cluster_unless_they_are_restored` in `tests/nodes/coordinator/test_empty_start.py`.

**Cost.** If a deployment has removed a replica, and every replica loses `consensus/membership`, it needs a restore or a forced recovery. Certificates of release 0.5.0 have no list of predecessors, and so lack this protection until they are issued again.
