# Late files beside a shard's fingerprint were dropped silently

**Found by** a model that wrote none of the code, testing manifests. The shard's marked disk had files that arrived after the manifest, a second
worker had the earlier ones, and 20,000 of 35,000 rows were published with coverage 1.

**Cause.** The conflict with the manifest was raised only if the manifest names its files. One with only
a fingerprint of the shard takes the names from a matching holder, and merely rejected the other.

**Fix.** The same rule applies wherever the names come from.

**Test.** `test_late_file_beside_the_files_of_a_shard_fingerprint_is_not_hidden_by_another_holder` in `tests/nodes/coordinator/test_shard_files.py`.

**Cost.** That retrain waits until the manifest is rebuilt.

**Left as it is.** If the marked disk's worker is dead, or lists over 10 s late, the manifest's files are trained on. They are the authority,
and waiting longer would let one slow disk delay every deployment that has a manifest.
