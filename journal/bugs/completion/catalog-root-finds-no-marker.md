# With an `iceberg://` root, markers were never found

**Found by** a model that wrote none of the code, testing table formats.

**Symptom.** A schedule with `label_marker` never published.

**Cause.** A root that was a catalog's name or a metadata file had no directory to search.

**Fix.** The search uses the location in the table's metadata.

**Test.** `test_catalog_root_finds_markers_and_waits_for_an_incomplete_partition` in `tests/datasets/tables/test_windows.py`.

**Cost.** The listings of the table's directory that other roots already have.
