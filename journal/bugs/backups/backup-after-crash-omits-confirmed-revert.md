# After a crash, a backup of every disk omitted a confirmed revert

**Found by** a model that wrote none of the code, testing backups. All replicas were killed just after they had confirmed a revert as version 14.
`backup` of all their disks exited 0 with version 13 and no omission, and its restore served the reverted model.

**Cause.** A commit is saved by the store, and indexed afterwards. `backup` copies the index. It looked for the root of a later commit only
if some disks were absent, and not when every replica answered without being ready.

**Fix.** Unless a ready replica confirms the source, `backup` always looks for a later root, and fails if no index reaches it within 1 s.
A revert, a promotion or a deletion is now indexed before it is acknowledged, so such a crash leaves a usable source.
The list of replicas comes from the newest disk, because an older one can name too few.

**Rejected.** Copying the later commit: the disks also hold the roots of rejected writes, and only a running store tells them apart.

**Test.** `tests/storage/test_stale_sources.py`: `test_all_disks_are_no_source_after_a_crash_between_a_commit_and_its_indexing` and the two after it.

**Cost.** After a crash during a commit, `backup` needs running replicas or `--allow-stale`. A revert waits for the index's fsyncs (not measured).
