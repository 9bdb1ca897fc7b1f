# Absent files of a manifest left the denominator

**Found by** a model that wrote none of the code, testing the verification of copies.
A manifest had `files` and upper bounds. Three of a shard's four files were deleted, and 25,000 of 40,000 rows were published with coverage 1.

**Cause.** Present files were looked up in the manifest, but never the reverse. Only an exact row count noticed an absent file.

**Fix.** The table of an unlisted shard has the manifest's paths. If the root lacks one and the size is only a bound, the leader discards its
listing of that shard, so the same rule applies. With an exact size, the shard is still invalid because of its row count.

**Test.** In `tests/nodes/coordinator/test_shard_files.py`:
`test_path_that_nobody_holds_is_missing_data` and `test_root_that_lacks_a_manifests_file_does_not_list_a_bounded_shard`.

**Cost.** In such a snapshot, the workers list the root themselves and hash its files before the plan. Not measured.
