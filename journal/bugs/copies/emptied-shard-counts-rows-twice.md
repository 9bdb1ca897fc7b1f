# Rows that left an emptied or an exactly counted shard counted twice

**Found by** a model that wrote none of the code, testing [the rule for deleted files](file-moved-to-late-shard-counts-twice.md). Release 0.3.0 has the first two.

| Symptom | Cause | Fix |
|---|---|---|
| All files of a shard moved to another, and 70,000 of 40,000 rows were published | The worker took a shard without files for an outage, and repeated its earlier listing. The leader also ignored a worker without files | With the marker present, the worker reports the empty listing, and the leader applies the rule for deleted files |
| Files moved from a shard with an exact row count to one that the manifest omits, and 50,000 rows were published | Only the destination's count can show a duplicate, but the source's was checked | Another holder supplies what a complete listing lacks only if every shard has an exact size |
| With categories, a file that only a second worker had left the retrain delayed | [The other holders' files](row-count-manifest-joins-two-listings.md) were added after a count of loaded rows, which the profile round precedes | Any measured count decides |

My first fix of the second row covered only deleted files. The moved ones then left the listing, its count was short, and the stale copies were added back.

My first fix of the first row applied to every snapshot. A further review showed that retention, which deletes an older hour's files before its marker,
then withdrew loaded rows and stalled a window. It now applies only to the newest snapshot, and only if the leader cannot list it.

**Test.** `tests/nodes/worker/test_shard_listing.py`, and in `tests/nodes/coordinator/test_shard_files.py` `test_shard_that_loses_all_files_is_not_read_from_a_copy`
and the tests after it.

**Cost.** A retrain whose shard was drained waits for that shard, as a new one would. With a manifest that omits a shard, a lost file fails the retrain
on its row count although another worker has it.

## Listings that are repeated, and disks with only the marker

That review also found these. Release 0.3.0 has both.

| Symptom | Cause | Fix |
|---|---|---|
| A shard that was drained together with its marker, or in an older snapshot, counted twice | The worker cannot tell that from a lost mount or from retention, so it repeats its earlier listing. The leader took that for a current one | The worker says that it repeats a listing. The leader accepts it only beside the listings of the retrain's first table: once a shard is listed late or gains a file, its files are withdrawn |
| A standby's copy counted twice if the primary was drained before the retrain | A marked disk that had never listed a file had no say | It contradicts the other copies, unless the worker with the shard's name has files |

Neither rule applies if the root, a manifest's files or exact row counts would show the move.

**Rejected.** Refusing a file whose fingerprint is also listed in another shard misses a compaction, and Spark's empty parts have equal
fingerprints in every shard. Comparing the order in which the leader received the listings is unsound, because each worker lists
only every 5 s. A symmetric rule for disks with only the marker would let a standby block its primary while `rsync` fills it, since `_SUCCESS`
sorts before `shard=0`.

**Test.** `tests/nodes/coordinator/test_repeated_listings.py`, and `test_copy_of_a_shard_that_was_drained_before_the_retrain_is_not_read`. The independent review's four
variants on real processes now wait, and name the cause. Its script for retention still publishes.

**Cost.** Without a root or a manifest, loaded rows no longer outlast a lost mount or retention if another shard of that snapshot was late. A standby
does not replace a primary that has only the marker, until the marker is deleted before a retrain or the files arrive. `Inventory` has a new field.

A further review broke the first version three times.

| Symptom | Cause | Fix |
|---|---|---|
| After a failover, 57,000 of 56,000 rows were published | The withdrawn files stayed in the stored table as deleted ones, and the next leader took that table for the first | They leave the table, and their shard counts at its upper bound |
| Retention on a standby blocked the primary | The standby's files counted as deleted | A current listing of the worker with the shard's name overrules it |
| Retention and a failover before the first round withdraw loaded rows | Without a stored table, nothing orders the listings | Open, with an expected failure. The retrain waits, as a new one would. Workers could report the age of each listing, which was not tried |

## No fix is possible for the standby

A primary whose replaced disk has only the marker sends the same listing as one that was drained into a shard that compacted the files. The standby
and the other shard send the same in both cases too. The first needs the standby's rows and the second must not have them, so the retrain waits.
`test_standby_replaces_a_primary_whose_new_disk_has_only_the_marker` stays an expected failure. A manifest settles it.

**Closed** by [shard registrations](../../decisions/shard-registrations.md): a standby's disk has no say, registrations outlast a failover, and deleting the marker hands a shard to its standby.
