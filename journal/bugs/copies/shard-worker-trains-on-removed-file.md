# A shard's worker trained on a file that a job had removed

It was a known limit of release 0.3.0. A model that wrote none of the code reproduced it: `_committed_77` listed the shard's
file as removed, and its 30,000 rows were published.

**Cause.** To avoid listing the snapshot, the worker first looked for `SHARD.parquet`, which skipped commit markers and the
logs of tables.

**Fix.** The shortcut is gone, so a shard's worker applies the rules of every other listing.

**Test.** `test_shards_worker_applies_commit_markers_and_refuses_a_tables_log` in
`tests/nodes/coordinator/test_listing_completeness.py`.

**Cost.** Each shard's worker lists the snapshot's top directory. Not measured.
