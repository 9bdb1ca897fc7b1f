# A retrain that waits for disk space fills the disk that has room (open)

**Found by** a model that wrote none of the code, testing full disks.

**Symptom.** Of three replicas, one was dead and one nearly full. The leader had 12 MB above `min_free_bytes`, and the retrain needed
about 4 MB. The dead replica was restarted after 70 s, and 40 s later nothing was published. After a restart at 3 s, the retrain was
published. Release 0.3.0 fails too.

**Cause.** The leader retries a delayed commit after 3 s, and each retry left 0.85 MB of unreferenced blobs on its disk. The collector
keeps them until the next version is saved, or for `history.orphan_timeout_seconds` (900 s). Recovery after that timeout was not tested.

**Idea for a fix**, not tried. Mark the blobs of a commit that failed before its transaction as obsolete, and collect them before
the retry. Or retry the same commit instead of computing the round again.

**Test.** `test_delayed_commit_is_saved_once_a_majority_has_room` in `tests/history/test_delayed_commit_blobs.py` passes with one
retry, and is an expected failure with 20. It drives the version log itself, so it would not notice a fix in the leader alone.
