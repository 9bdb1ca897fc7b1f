# Rows that left an emptied or an exactly counted shard counted twice (partly open)

**Found by** a model that wrote none of the code, testing [the rule for deleted files](file-moved-to-late-shard-counts-twice.md). Release 0.3.0 has the first two.

| Symptom | Cause | Fix |
|---|---|---|
| All files of a shard moved to another, and 70,000 of 40,000 rows were published | The worker took a shard without files for an outage, and repeated its earlier listing. The leader also ignored a worker without files | With the marker present, the worker reports the empty listing, and the leader applies the rule for deleted files |
| Files moved from a shard with an exact row count to one that the manifest omits, and 50,000 rows were published | Only the destination's count can show a duplicate, but the source's was checked | Another holder supplies what a complete listing lacks only if every shard has an exact size |
| With categories, a file that only a second worker had left the retrain delayed | [The other holders' files](row-count-manifest-joins-two-listings.md) were added after a count of loaded rows, which the profile round precedes | Any measured count decides |

My first fix of the second row covered only deleted files. The moved ones then left the listing, its count was short, and the stale copies were added back.

My first fix of the first row applied to every snapshot. A further tester showed that retention, which deletes an older hour's files before its marker,
then withdrew loaded rows and stalled a window. It now applies only to the newest snapshot, and only if the leader cannot list it.

**Test.** `tests/worker/test_emptied_shard.py`, and in `tests/coordinator/test_shard_files.py` `test_shard_that_loses_all_files_is_not_read_from_a_copy`
and the tests after it.

**Cost.** A retrain whose shard was drained waits for that shard, as a new one would. With a manifest that omits a shard, a lost file fails the retrain
on its row count although another worker has it.

## Still open

That tester also found these, each of which has an expected failure in the same files. Release 0.3.0 has the first two.

| Symptom | Why it is not fixed yet |
|---|---|
| A shard that is drained together with its marker counts twice | The worker cannot tell that from a lost mount, through which it must keep its loaded rows |
| A standby's copy counts twice if the primary was drained before the retrain | The primary's listing equals that of the next row |
| A replaced disk with only the marker disables the standby for the running retrain | The cost of the first fix |

Untried idea for all three: refuse a file whose fingerprint is also listed in another shard, if its own shard's marked disk lacks it.
