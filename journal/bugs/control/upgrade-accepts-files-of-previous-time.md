# After the upgrade, the next time of `latest` was published with files of the previous time

**Found by** a model that wrote none of the code, testing the upgrade.

**Symptom.** Release 0.5.0 published `latest`. After the upgrade, one of two shards was rewritten, and the next time was published. Without a root, the same happened
with no file changed after the restore of a backup of 0.5.0.

**Cause.** Release 0.5.0 stored no `file_summaries`, and nothing derived them. A restore discarded each registration without `cycles` before it was converted.

**Fix.** A term begins by deriving the missing summaries from the last published or scheduled attempt of each recurring name (`legacy/published_files.py`):

- The checkpoint of the model in service has the identity of each local file, so that comparison is exact, also for files that were staged before the publication.
- For objects, whose stored version is an ETag, and for other names, a file that was modified before the attempt's last round is of an earlier time.
- The same bound applies to the marker, whose identity 0.5.0 did not store.

A restore converts the registrations of recurring names before it discards their content.

**What remains.** Without a root, 0.5.0 stored one digest of each shard's listing, and each file's content hash. Take a shard in which one file was rewritten and another has its old
bytes. Whether the second was rewritten with the same bytes, as an empty part is, or not yet, gives the same stored state, and its modification time has nothing to be compared with.
So the first time after the upgrade waits only for shards that are wholly unchanged. A name whose retrains have all expired has no derived summary either.

**Test.** `tests/upgrade/test_published_files.py`, and `test_restore_keeps_the_cycle_of_a_recurring_name_of_release_0_5`.
`test_partly_rewritten_shard_is_not_published_in_the_first_cycle_after_an_upgrade` in `tests/training/test_known_issues.py` is an expected failure.

**Cost.** The first term reads one checkpoint for each model with a recurring name (not measured). In the first cycle, a marker that was staged before the last round needs `--allow-older`.
