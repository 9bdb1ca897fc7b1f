# A stale copy whose files had other names passed the manifest

**Found by** a model that wrote none of the code, testing the verification of copies.
A job ran again and named its files anew, but one worker kept the earlier files, with the same row count. Their model was published with
coverage 1 and a gap of 9.6e-2. With a standby that had the new files, both sets were added up, and the retrain failed.

**Cause.** The table of a shard that the leader cannot list was built from its holders' paths. A path that the manifest lacked became its own authority.

**Fix.** `_find_expected_paths` takes the shard's paths from the root, else from the manifest's `files`, else from a holder that has the
manifest's shard fingerprint. Other paths count for nothing, and a path without a holder is missing data. A complete listing is now always
compared with the shard fingerprint. Before, another holder's names switched that comparison off.

**Test.** In `tests/nodes/coordinator/test_shard_files.py`:
`test_unlisted_shard_has_exactly_the_manifests_paths` and `test_shard_fingerprint_rejects_a_holder_with_other_paths`.

**Cost.** A manifest's `files` must name every file of a shard that the leader cannot list. Time: not measured.
