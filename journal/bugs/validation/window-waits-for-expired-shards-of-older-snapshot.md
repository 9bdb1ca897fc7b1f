# A window waited without end for the expired shards of an older snapshot

**Found by** a model that wrote none of the code, testing connectors. Retention had deleted two of the three files of an older snapshot, which kept its manifest
and marker. The next hour stayed `delayed` at a coverage of 77.8% for the 660 s of the test. A shard that was added to `snapshots.shards` had the same effect.

**Cause.** A retrain skipped an older snapshot only if none of its files had a reader, or if it had a closed site.

**Fix.** A window below the minimum coverage has a snapshot that is below it. If the newest one is not, the older ones that are get skipped after
`straggler_timeout_seconds`, which a yield does not reset. If the newest snapshot lacks any data, one absent worker may explain both losses. Then only the
shards count that the leader's listing lacks, and the worker is awaited as before.

**Rejected.** Skipping in the listing would change the ids of windows that reach their coverage, and ignore the workers' copies. Skipping after the
disconnect grace of 5 s would drop a snapshot for a late shard or a restart. The retrain's age is no timer, because it includes the wait for the marker.

**Tests.** `tests/training/test_incomplete_older_snapshots.py`.

**Cost.** Each retrain waits 120 s and restarts once, for as long as the snapshot keeps its window below the coverage. A failover or a new plan restarts that wait,
and a newer snapshot that arrives within it supersedes the retrain. Deleting the rest of the snapshot avoids the wait. A worker that holds only older data
is no longer awaited beyond the timeout. No format changes.
