# Without a root, an absent shard counted as a correction

Found by a model that wrote none of the code, testing requests across a restore.

**Symptom.** After a restore, a repeated request with one of 12 workers down replaced the complete model by one of 22,000 of its 24,000 rows. No file had changed.

**Cause.** One digest covered the registered files of all shards. A restore or an expiry drops the registrations, so the absent shard changed that digest, and only a correction may lower the coverage.

**Fix.** The digest also has six characters for each shard whose files are known. A correction is a shard that both attempts know, with other files.

**Test.** `test_request_after_a_restore_lowers_the_coverage_only_if_a_shard_was_corrected` in `tests/training/test_shard_disks.py`.

**Cost.** Seven bytes for each shard in the document of each such attempt; the time is not measured.
