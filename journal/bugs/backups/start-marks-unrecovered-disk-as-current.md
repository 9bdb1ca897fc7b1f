# One start after an upgrade let `backup` skip its check of crashed disks

**Found by** a model that wrote none of the code, reading the [check](backup-after-crash-omits-confirmed-revert.md) for unindexed commits. The test reproduced it: `backup` reported no omission.

**Cause.** `own_name` in `history/replicas` tells `backup` that the disks have indexed every acknowledged change. It was written at startup, before the replica had recovered
what release 0.5.0 may have acknowledged without indexing.

**Fix.** A replica writes `own_name` after its first confirmed head, and keeps it at later starts. Release 0.5.0 rewrites the file without it.

**Test.** `test_start_without_a_confirmation_does_not_prove_disks_of_release_0_5_current` in `tests/storage/test_stale_sources.py`.

**Cost.** One more write of that file at each start (not measured).
