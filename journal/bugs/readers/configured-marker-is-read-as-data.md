# A configured marker was read as data

Found by a model that wrote none of the code, testing the readers. With `schedule.marker = "DONE"` and a timestamp in
that file, every retrain failed.

**Cause.** Listings skipped markers only by their leading `_` or `.`, or because they were empty.

**Fix.** A listing skips the configured markers in the top directory of a snapshot, on the replicas and on the workers.
Refusing such names was rejected, because empty ones work.

**Test.** `tests/nodes/coordinator/test_file_watcher.py`: `test_configured_marker_with_content_is_no_data_file`.

**Cost.** None was measured. `train`, `evaluate` and `manifest` read no configuration, so they still refuse such a file
by name.
