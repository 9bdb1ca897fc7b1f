# A late shard removed other shards' lost files from the coverage

Found by a model that wrote none of the code, testing rounds, workers and relays.

**Symptom.** Two designated workers lost a file each while the retrain waited for a late shard. When that arrived, 16,000 of 20,000 rows
were published with coverage 1.

**Cause.** Any first registration made the other shards unconfirmed, and a shorter listing of an unconfirmed shard registered, because its
rows might have moved.

**Fix.** A listing without new content that lacks registered files is a loss, whatever other shards do. Only an equal fingerprint in another
shard proves a move. See [the decision](../../decisions/shard-registrations.md).

**Tests.** `test_lost_file_stays_in_its_list_when_a_late_shard_registers` in `tests/training/test_registrations.py`, and
`test_every_hour_is_published_with_only_its_final_rows` in `tests/training/test_shard_disks.py`.

**Cost.** Files that are compacted into another shard, or listed beside their compaction and then deleted, are missing data until an
operator's next request.
