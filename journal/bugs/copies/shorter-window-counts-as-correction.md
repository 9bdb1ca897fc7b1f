# A window that had lost an older snapshot counted as a correction

Found by a model that wrote none of the code, testing [the comparison of shards](absent-shard-counts-as-correction.md).

**Symptom.** Retention deleted the older hour, one of 12 workers was down, and a repeated request replaced coverage 1 by 0.917.

**Cause.** Each shard's digest covered the whole window.

**Fix.** It covers the newest snapshot.

**Test.** `tests/control/test_content_digests.py`.

**Cost.** If only an older hour on the workers' disks is corrected, its request is refused while it would lower the coverage.
