# `train` ignored the manifest

A model that wrote none of the code found it, testing follow-ups. With 3 of 10 shards deleted and one replaced, `train`
exited 0 with coverage 1.

**Cause.** `trust_listing` took the files present for the snapshot, and never read `_manifest.json`.

**Fix.** It reads the manifest. An absent shard is an error, and row counts and fingerprints are checked as in a cluster.
Weight sums of another column are ignored, because that input trained before.

**Test.** `test_train_honours_the_manifest` in `tests/nodes/coordinator/test_listing_completeness.py`.

**Cost.** With a manifest, `train` hashes its input, at about 0.25 CPU s for each GB.
