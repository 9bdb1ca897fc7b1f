# On a table, the schedule of a model with `label_marker` never publishes

Found by a model that wrote none of the code, combining documented settings.

**Symptom.** The schedule submitted the newest complete partition, which had no `_LABELS_FINAL`, and its retrain stayed `pending`.

**Cause.** Discovery accepted a later partition or `job-commit` in place of any marker, whereas the listing required the label marker's file.

**Fix.** `find_newest_snapshot` requires that file too.

**Test.** The Delta and Iceberg cases of `tests/nodes/coordinator/test_simulated_writer.py`.

**Cost.** A search for the marker in each partition that is newer than the chosen one; not measured.
