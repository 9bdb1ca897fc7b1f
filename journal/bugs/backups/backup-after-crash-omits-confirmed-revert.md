# After a crash, a backup of every disk omitted a confirmed revert

**Found by** a model that wrote none of the code, testing backups. All replicas were killed just after they had confirmed a revert as version 14.
`backup` of all their disks exited 0 with version 13 and no omission, and its restore served the reverted model.

**Cause.** A commit is saved by the store, and indexed afterwards. `backup` copies the index. It looked for the root of a later commit only
if some disks were absent, and not when every replica answered without being ready.

**Fix.** A revert, a promotion or a deletion is now indexed before it is acknowledged, and readers see a round only after its indexing. So all the disks
together have every acknowledged change. If one is absent, empty or of release 0.5.0, and no ready replica confirms the source, `backup` looks for
a later root, and fails if no index reaches it within 1 s.
The list of replicas comes from the newest disk, because an older one can name too few.

**Failed attempt.** Looking for a later root in every source refused the backup after a clean stop that had interrupted a round.

**Rejected.** Copying the later commit: the disks also hold the roots of rejected writes, and only a running store tells them apart.

**Test.** `tests/storage/test_stale_sources.py`: `test_all_disks_are_no_source_after_a_crash_between_a_commit_and_its_indexing` and the two after it.

**Cost.** After release 0.5.0 has stopped during a commit, `backup` needs running replicas or `--allow-stale`. If all replicas crash before any follower has
indexed a change, and an old copy then replaces the leader's disk, the backup cannot tell (by reading). A revert waits for the index's fsyncs (not measured).
