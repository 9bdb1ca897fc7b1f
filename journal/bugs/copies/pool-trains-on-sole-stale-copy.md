# A pool trained on a sole stale copy

Found by an earlier review, and reproduced on real processes by a model that wrote none of the code.

**Symptom.** With no root and a manifest of row counts, the only copy of a corrected file was the earlier version, and its model was
published.

**Cause.** Any copy that matched the row count was its own fingerprint source. The stale and the current version give the same input, so
only a refusal is safe.

**Fix.** Such a copy is missing data, and the reason names `detnewton manifest --write`. So is a designated worker's copy on a disk without
the marker. `snapshots.trust_unverified_copies` accepts both.

**Tests.** `test_a_pools_copies_are_missing_data_by_default_if_the_manifest_has_no_hashes` and
`test_shards_with_exact_sizes_need_their_markers_by_default` in `tests/training/test_coverage.py`.

**Cost.** A healthy pool without hashes needs a root with manifests, or the setting.
