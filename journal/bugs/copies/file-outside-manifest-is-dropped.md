# Files that an outdated manifest lacked were dropped

**Found by** a model that wrote none of the code, testing the fix for [stale copies with other names](stale-copy-with-other-names-passes-manifest.md),
which caused it. Late files arrived on a worker's disk after `manifest --write`, and 20,000 of 35,000 rows were published with coverage 1.

**Cause.** That fix ignored every path outside the manifest, but a late file and the remains of an earlier job look the same.

**Fix.** A worker with such a path is not used for the shard, and the retrain names the file. It is used again once it matches.

**Failed attempt.** Another such model added a second worker with only the listed files, which hid the late ones again. A complete listing that has
every listed file and more now stops all copies of the shard (`test_late_file_beside_the_manifests_files_is_not_hidden_by_another_holder`).

**Test.** `test_holder_with_a_file_that_the_manifest_lacks_is_not_used_until_it_matches` in `tests/nodes/coordinator/test_shard_files.py`.
It replaces the expectation of `test_unlisted_shard_has_exactly_the_manifests_paths` that such a worker is used.

**Cost.** The remains of an earlier job must be deleted, as in release 0.3.0.

**Closed** by [shard registrations](../../decisions/shard-registrations.md): no copy is used while the designated worker is connected and has not listed its disk.
