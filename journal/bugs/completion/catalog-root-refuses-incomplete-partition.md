# With an `iceberg://` root, a request for an incomplete partition was refused

**Found by** a model that wrote none of the code, testing table formats.

**Symptom.** The request failed with "invalid or unsupported iceberg URI", instead of waiting.

**Cause.** After an incomplete snapshot, the leader checks whether a local root exists, and parsed this root as a file system's URI.

**Fix.** That check omits the roots that name a catalog's table or a metadata file.

**Test.** `test_catalog_root_finds_markers_and_waits_for_an_incomplete_partition` in `tests/datasets/tables/test_windows.py`.

**Cost.** None.
