# `manifest --write` declares a half-written hour complete

Found by a model that wrote none of the code, testing the fixes of completion markers.

**Symptom.** It accepted `part-00000-of-00004` alone, and an hour between two tasks of Hadoop's commit algorithm 2. A retrain published 2,000 of 8,000 rows.

**Cause.** `check_not_staged` lacked two checks that the leader's listing has.

**Fix.** It calls `describe_numbered_files` and `has_unidentified_job`.

**Test.** `test_snapshot_that_lacks_a_numbered_file_is_refused` and `test_snapshot_below_a_job_without_staged_files_is_refused` in `tests/readers/test_manifest.py`.

**Cost.** A site that holds only some of a numbered set of files needs its marker first; not measured.
