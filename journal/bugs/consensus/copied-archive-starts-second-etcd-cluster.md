# New replicas that had copied the archive started a second etcd cluster (partly open)

**Found by** a model that wrote none of the code, testing the core under faults.

**Symptom.** During a change from {0, 1, 2} to {2, 3, 4}, replica 0 was paused, and replica 2 restarted and then lost its disk. Replicas 2, 3 and 4 formed their own etcd cluster, and answered
that the store was stale. A restart of replica 0 then stopped all reads. After `--force-recovery`, three replicas confirmed version 6 and two version 9.

**Cause.** [The check of the predecessors](replacing-every-replica-starts-empty-history.md) ran only on a disk without commits. The new replicas had copied the archive from replica 2,
but not its set of replicas, which counts only once that replica has finished its own catch-up.

A second model found that a full disk, which ends the catch-up early, skipped that check too. The new cluster then had an empty history, and answered 404.

**Fix.** A replica whose etcd disk is blank reports that it cannot start while it lacks a confirmed set and a predecessor is absent from its configuration. No replica starts a new cluster with such a disk.
A restore lifts it, and so does a forced recovery of that replica, or of a peer during its catch-up. `replica apply` [sends the set](emptied-replica-blocks-replica-apply.md) to the emptied member, and then completes.

**Failed attempt.** Running the check during every catch-up missed the full disks, and yielded to a forced recovery of any peer. It also blocked intact etcd disks that had no `consensus/membership` yet, as after a crash in a rebuild or an upgrade from release 0.4.0.

**Still open**, each reproduced by a model that wrote none of the code:

- Certificates of `init` have no predecessors. If seven replicas are to become three, and those three restart on empty disks with the new configuration before `replica apply`, they start an empty history.
  Their disks, credentials and configuration equal those of a deployment that was reduced to three before its first start, so a list from `init` would refuse that one.
- So do two removed machines and one member, if all start empty with the first configuration.
- Two replicas that move at once while their former machines run, against the manual, start a second cluster with an emptied third. No fix was tried.
- A forced recovery or a restore of the waiting replicas while the former ones keep their disks gives two histories.
- While a replica runs release 0.5.0, a restored history keeps its provisional id, and so counts as just restored. No fix was tried.

**Tests.** In `tests/nodes/coordinator/test_empty_start.py`: `test_copies_of_the_archive_start_no_second_etcd_cluster_unless_they_are_restored`, and an expected failure for the seven replicas.

**Cost.** If every `consensus` directory is lost after a replica was removed, each replica with predecessors must be forced, instead of one.
In a rebuild, an unrestored replica whose disk was full during its copy needs a restart.
If release 0.5.0 has restored a deployment that lacks a predecessor, a replica that first starts on an empty disk needs its own restore or `--force-recovery`.
Certificates of release 0.5.0 have no list of predecessors, and so lack this protection until they are issued again.

**Since replaced.** [Only a command creates a history](../../decisions/explicit-bootstrap.md), so this inference and its tests are deleted.
