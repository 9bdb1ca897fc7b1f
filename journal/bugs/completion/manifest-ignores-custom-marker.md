# `manifest` refuses a leftover `_temporary` beside a custom marker

Found by a model that wrote none of the code, testing the fixes of completion markers.

**Symptom.** Inferred from the code, then reproduced in a test: a snapshot with `_DONE` and a leftover `_temporary` was refused. Release 0.5.0 accepted it.

**Cause.** The command does not read the deployment's settings, and knew only `_SUCCESS`.

**Fix.** It also accepts a conventional name, such as `_DONE`, `_READY` or `_LABELS_FINAL`, that is as new as every data file. Any hidden file would not
do, because a job's start marker or checksum would pass.

**Test.** `test_custom_marker_overrides_a_leftover_staging_directory` in `tests/readers/test_manifest.py`.

**Cost.** With another marker name, the leftover must be deleted. One more listing of the top directory; not measured.
