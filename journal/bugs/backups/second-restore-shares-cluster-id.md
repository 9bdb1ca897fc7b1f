# An emptied replica copied the disk of an abandoned restore

**Found by** a model that wrote none of the code, reproducing a known issue. One backup was restored twice with the same `--minimum-version`. One of five replicas
returned on its disk of the first restore, an emptied one copied it, and all refused to serve.

**Cause.** Each replica's restore must derive the same `cluster_id`, so two restores of one backup did too.

**Fix.** That id is now provisional, and ends with `-`. The first commit appends a random nonce. A provisional id is compatible with every id that extends it,
because its disk holds only the backup. In a catch-up it counts for an extension only if there is exactly one. The control state stores the id without the nonce.

Restores by release 0.5.0 or earlier have no nonce, and one that is added later would extend the id of both histories. But each restore also starts a new etcd cluster, whose id is
random. A catch-up takes nothing from a disk whose etcd log has another id than a majority's, that disk's replica stays unready, and replicas refuse each other's requests across those ids.

**Test.** `test_no_replica_copies_a_disk_of_another_restore_by_release_0_5` and the last two tests of `tests/storage/test_cluster_identity.py`.

**Cost.** Release 0.5.0 compares ids for equality, so the nonce waits for `cluster_version` 2. After the restore of an older backup, that takes one commit at which
every replica is reachable. A start reads etcd's log once more. A disk from before someone deleted every member's etcd data must now be emptied. All replicas must be restored by the same release.
