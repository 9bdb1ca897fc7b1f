# An outcome file that a stopped replica lost gave 404 until the scrub

**Found by** a model that reviewed [the fix for running replicas](missing-outcome-file-answers-404.md).

**Cause.** After a start, an absent file was taken for a retrain without an outcome until the scrub had reached its entry. A lost file of a
republished version could likewise be replaced by one that named a later copy.

**Fix.** `history/state` has a checksum of the files' names. If the directory's listing differs at the start, or the state has no checksum,
lookups wait for one scan of the entries, which also writes the lost files.

**Rejected.** Waiting for the scrub after every start, which would delay the first retrain by a time that grows with the history.

**Test.** `test_outcome_files_that_a_stopped_replica_lost_are_read_before_the_scrub` in `tests/storage/test_outdated_and_corrupt_indexes.py`.

**Cost.** The state has the new field `outcome_names_checksum`, which earlier releases ignore and drop. The first start after an upgrade, and one after a crash
between an outcome's file and its state, scan the entries before the first lookup (not measured). If the file's own entry is corrupt too, the retrain is absent until
a peer has supplied that entry.
