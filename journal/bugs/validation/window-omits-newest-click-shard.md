# A window did not await the only shard with clicks of its newest snapshot

**Found by** a model that wrote none of the code, testing [the earlier fix](../workers/only-click-shard-down.md). With that shard's worker down, the gate rejected the window after 6 s
because clicks were missing. It stayed rejected when the worker returned.

**Cause.** The wait tested the labels of the whole window, but the gate tests those of the newest snapshot.

**Fix.** With the gate on, the same wait also applies to the splits of the newest snapshot alone.

**Test.** `tests/training/test_missing_class.py`.

**Cost.** If the newest snapshot really has no clicks and some of its data is unreachable, the rejection comes only near the deadline.
