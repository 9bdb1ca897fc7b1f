# Cluster identity and proven backups

**Problem.** A restore forks the history, and nothing named the fork. Catch-up, repair and salvage each inferred it from the digests
of entries, which fails if the fork has no version of its own, if the disk is empty, or if the deciding entry is damaged.

**Decision.** A restore derives a `cluster_id` from the backup's head and `--minimum-version`. So does a backup that skips an entry or
the documents. Every request between archives carries the id, and a disk with another one counts as empty. If the disks disagree,
the id of a majority applies. Without such a majority the replicas wait, also in a forced recovery.

| Rejected | Why |
|---|---|
| A random id | Each replica is restored by its own command |
| The highest restore count wins | An older backup can be restored last |
| A new id for a forced recovery | It continues the newest head, so that a returning disk is usually a valid prefix |
| Emptying a disk of another cluster automatically | It may hold the only copy of the abandoned versions |

**Earlier releases.** Their disks all have the id `initial`, so the comparisons of digests remain, and are stricter. A read compares
an entry with its child's `parent_digest`. A repair accepts a peer that matches any known digest, not only the first. Salvage compares
two disks at the highest version of which both know the digest.

**Backups.** One that nothing proves current fails without `--allow-stale`. A majority of the disks is not proof by itself, as we first
assumed: a majority stores a commit's blobs, but only one replica need have stored its head. So a later root on one of them refuses too.
A restore no longer takes a `--minimum-version` equal to the backup's version as a statement that nothing followed.

**etcd.** A read that finds another value at a revision that it has read before marks the database corrupt. The head and the leader are read
after each change, and an older head is refused against the archive's. Reading from a majority would cost a round trip for each
request, and was not built. A tie between two databases still answers 503.

**Open.** Two restores of one backup with the same `--minimum-version` have the same id. The second needs a higher one anyway, once
a reader has seen the first.

**Tests.** `tests/storage/test_cluster_identity.py` succeeds `test_empty_replica_can_leave_a_history_that_precedes_a_restore` and
`test_schedule_change_on_a_disk_that_precedes_a_restore_keeps_the_rates`, with real restores instead of rewritten files.
`test_salvage_does_not_follow_a_shorter_history` has the case of two damaged entries.
