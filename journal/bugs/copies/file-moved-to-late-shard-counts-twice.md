# A moved file counted twice if the leader had not seen its arrival

**Found by** a model that wrote none of the code, testing the lists of a shard's files. A file moved to a shard whose worker listed its disk only
afterwards, and 50,000 of 40,000 rows were published. The same followed a change of leader between the copy and the deletion.

**Cause.** [A deleted file](deletion-during-retrain-shrinks-denominator.md) stayed in the table, and was read from a standby, unless the leader had seen
a file being added. It cannot see that in a worker's first listing, so the absence of such evidence proved nothing.

**Fix.** A deleted file is never read again in that retrain, unless the shard's exact row count would show a duplicate. It is missing data. If a listed
file has its fingerprint, it has moved and leaves the table. So the evidence now decides only between a delay and progress, and never whether rows count twice.

**Rejected.** The fingerprint alone misses a compaction. Storing the evidence of added files repairs only the change of leader.

**Test.** `test_file_that_moved_before_its_destination_was_first_listed_is_not_read_twice` in `tests/nodes/coordinator/test_shard_files.py`.
`test_files_deleted_during_a_retrain_stay_in_its_table` expected the standby as a reader; it now does so only for an exact size.

**Cost.** Without a root or a manifest, a standby no longer replaces a file that disappears from a marked disk during a retrain. The retrain
publishes without it, or waits until it is put back or the retrain is submitted again.
