# After a restore with `--skip-damaged`, every later backup and audit failed

**Found by** a model that wrote none of the code, testing restores.
A candidate's checkpoint was corrupt and skipped. Every backup and audit of the rebuilt cluster then waited 10 s and failed.

**Cause.** Each entry inherits the checkpoints of its parent, and a replica is complete only if it has their blobs. Nothing recorded that one was lost.

**Fix.** If the newest version lacks blobs, the replica's `state` lists them in `lost_digests`, and no version requires them. A first fix listed them
in a new entry, which [made the replicas' histories differ](restore-of-one-damaged-copy-diverges.md). The reference itself stays, so the gate still fails closed for a lost baseline.

The same model noted that a corrupt expired parent of a partial entry was blamed on the child, and so repaired only by a scrub.
The repair now resolves the child, which reads its parents.

**Test.** `test_skipped_checkpoint_is_required_by_no_later_version` in `tests/storage/test_backup_sources.py`, and
`test_corrupt_expired_parent_of_a_partial_entry_is_repaired_without_a_scrub` in `tests/storage/test_repair.py`.

**Cost.** `state` has one more optional field. Entries that the first fix wrote are still read.
