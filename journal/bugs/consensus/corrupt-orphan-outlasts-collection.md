# A corrupt blob that nothing needed stayed for over 60 s

**Found by** one cluster of `make faults` (seed 1, 3 replicas, shards, index 2), and again by `make acceptance` (`faults-3`, seed 1). A superseded document was corrupted while
its replica was down. The peers had deleted theirs, so it could not be repaired, and the audit reported it. No version needed it.

**Cause.** Only the periodic collection deleted such a blob, first 30 s after the start. The second run's audit came 20 s after the scrub, and the file's header was that of a document.
If the header is corrupt too, the deletion takes a change of the head, which a commit can win; the next try was then 30 s later. That is the inferred cause of the first run.

**First attempt.** A pass tried the head five times. That did not shorten the wait for the first pass.

**Fix.** A blob that the scrub finds corrupt starts a pass within a second. If commits defeat it, it is repeated every second.

**Test.** `test_corrupt_unneeded_blob_is_deleted_after_the_scrub` in `tests/storage/test_retention.py`.

**Cost.** At most one further pass for each corrupt blob, apart from those repetitions (not measured).
