# A healthy snapshot failed as having no clicks while the only shard with clicks was down

**Found by** a model that wrote none of the code, reading the optimizer. Another model reproduced it with 12 shards, of which one had all the clicks.
With that shard's worker killed, the retrain failed with "the snapshot has no clicks: column 'label' is 0 in every shard", and named no missing shard.
It stayed failed when the worker returned.

**Cause.** The other shards had 90% of the rows, so the round closed without that shard. The optimizer took the included rows for the whole snapshot.

**Fix.** A request has no quorum while its covered splits lack one of the two labels and another split may still report. The retrain is `delayed`,
and names the shards that it awaits. The wait ends when that for slow data does, 30 s before the default deadline, because the snapshot may really have no clicks.
Invalid data is not awaited. If any data was left out, the error gives the first cause.

**Test.** `tests/training/test_missing_class.py`.

**Cost.** If a snapshot really has no clicks and some of its data is also unreachable, the retrain fails after 570 s instead of about 5 s.
No format or message changes.
