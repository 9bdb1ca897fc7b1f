# An emptied replica copied the disk of an abandoned restore

**Found by** a model that wrote none of the code, reproducing a known issue. One backup was restored twice with the same `--minimum-version`. One of five replicas
returned on its disk of the first restore, an emptied one copied it, and all refused to serve.

**Cause.** Each replica's restore must derive the same `cluster_id`, so two restores of one backup did too.

**Fix.** That id is now provisional, and ends with `-`. The first commit appends a random nonce. A provisional id is compatible with every id that extends it,
because its disk holds only the backup. In a catch-up it counts for an extension only if there is exactly one. The control state stores the id without the nonce.

**Test.** The last two tests of `tests/storage/test_cluster_identity.py`.

**Cost.** Release 0.5.0 compares ids for equality, so the nonce waits for `cluster_version` 2. After the restore of an older backup, that takes one commit at which
every replica is reachable. Ids that release 0.5.0 wrote get no nonce, and all replicas must be restored by the same release.
