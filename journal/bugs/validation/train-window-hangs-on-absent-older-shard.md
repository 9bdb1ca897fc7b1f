# `train --window` hung on an absent shard of an older snapshot

**Found by** a model that wrote none of the code, testing connectors. An older snapshot had a marker and a manifest, and one of its files had been deleted.
`train --window 3` was still running after 660 s. Without markers, it skipped that snapshot.

**Cause.** Marked older snapshots were listed as in a cluster, where a worker's disk may supply a shard that the root lacks. `train` has no such workers,
and its stall detector counts only failed reads and listings.

**Fix.** With `trust_listing`, every snapshot must have the shards of its manifest, marked or not. An older one that lacks any is skipped in advance, and named.

**Test.** `tests/nodes/coordinator/test_window_listing.py`.

**Cost.** None known. A complete window keeps its id.
