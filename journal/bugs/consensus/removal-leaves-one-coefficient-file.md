# `replica apply` left a coefficient file on one replica

A model that wrote none of the code found it, growing to five replicas and back with an id model whose records had expired. After one further lost disk, no
replica had the file of the model in service.

**Cause.** A change waited until a majority of the new set held every *retained record*. A coefficient file outlives its record, and an
added replica fetches it only in the background.

**Fix.** Before each change, the leader lists every replica's blobs. A replica counts towards the new majority only if it has each unpruned
coefficient file that any replica has. If a replica that is not evicted cannot be listed, nothing changes. The request is the catch-up's, so
replicas of 0.5.0 answer it.

**Rejected, on paper.** A watermark in each replica's state would pass a file whose only holder was briefly unreachable, or else block every change
for a file that all have lost.

**Test.** `test_replica_without_the_file_of_an_expired_version_does_not_count_for_a_new_replica_set` in `tests/storage/test_coefficient_files.py`.

**Cost.** With id models, a removal waits for the copy, which starts within `maintenance_interval_seconds` (30 s) of the new replica's start. Each change lists
every replica's blobs twice (not measured).
