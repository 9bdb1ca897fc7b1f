# With an `iceberg://` root, markers were never found (partly open)

**Found by** a model that wrote none of the code, testing table formats.

**Symptom.** A schedule with `label_marker` never published.

**Cause.** A root that was a catalog's name or a metadata file had no directory to search.

**Fix.** The search uses the location in the table's metadata.

**Test.** `test_catalog_root_finds_markers_and_waits_for_an_incomplete_partition` in `tests/datasets/tables/test_windows.py`.

**Cost.** The listings of the table's directory that other roots already have.

**Still open.** Markers beside the data files are not found if the table's `write.data.path` is outside its location, so the schedule waits. A model that wrote none of the code found that, testing the fix.

**Not tried.** Searching that path too. The case `rows` of `test_marker_is_found_beside_the_data_files_of_an_iceberg_table` in `tests/datasets/test_known_issues.py` is an expected failure.
