# One corrupt `history/state` stopped all replicas

**Found by** a model that wrote none of the code, testing corruption after a failover. All three replicas answered 503 with
"commit 10 has other documents in the store".

**Cause.** A rebuilt state took the oldest root of its last entry as committed. A dead leader's root had the same sequence number as its successor's.
The other replicas then took that state for proof that the store had diverged.

**Fix.** If two roots share that number, the rebuilt state adopts neither, and takes its head from a peer or the store.
`backup --skip-damaged` has neither, so it lists the ambiguity as an omission.

**Test.** `test_corrupt_state_adopts_no_root_of_a_failed_commit` in `tests/storage/test_outdated_and_corrupt_indexes.py`.

**Cost.** Until then, that disk has no `cluster_id`. No format changes.
