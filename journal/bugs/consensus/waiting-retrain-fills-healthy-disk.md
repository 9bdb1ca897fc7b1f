# A retrain that waits for disk space fills the disk that has room (partly open)

**Found by** a model that wrote none of the code, testing full disks.

**Symptom.** Of three replicas, one was dead and one nearly full. The leader had 12 MB above `min_free_bytes`, and the retrain needed
about 4 MB. The dead replica was restarted after 70 s, and 40 s later nothing was published. After a restart at 3 s, the retrain was
published. Release 0.3.0 fails too.

**Cause.** The leader retries a delayed commit after 3 s, and each retry left 0.85 MB of unreferenced blobs on its disk. The collector
keeps them until the next version is saved, or for `history.orphan_timeout_seconds` (900 s). Recovery after that timeout was not tested.

**Fix.** Only a replica's last upload can belong to the next version. Each second, a replica checks for earlier uploads that began
at its present version, and collects their unreferenced blobs at once. The collector's protocol is unchanged, so a commit that did
need one of them sends it again. A fix in the leader alone would have left a follower with room to fill up.

**Test.** `tests/storage/test_commit_retries.py`. In the finder's case, the leader now keeps 6.8 MB of its 12 MB.

**Cost.** Two passes of the collector on each replica for each retried commit (not measured).

**Open.** A further review gave the two live replicas room for one record but not two. An upload is refused while the previous attempt's blobs are there,
so each replica accepts every second attempt, and their phases need not agree. Freeing the space of a second record ends the wait.
`test_retry_is_saved_once_both_live_disks_have_room_for_its_record` is the expected failure.
