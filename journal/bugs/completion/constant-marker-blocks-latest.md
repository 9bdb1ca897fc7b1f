# A marker that never changes blocks `latest` (open)

Found by a model that wrote none of the code, testing the fix for [a late site's old files](recurring-name-takes-old-files-of-a-late-site.md), which caused it.

**Symptom.** A writer replaces its one file, and leaves an old `_SUCCESS` beside it. With `require_marker = false`, release 0.5.0 published it; now the retrain waits, and names the marker.

**Why it stays.** A writer that rewrites its marker last gives the same listing while it is half done. `cluster up` turns `require_marker` off for both kinds, so ignoring an optional marker
would publish half-written snapshots there. Deleting the constant marker once ends the wait.

**Failed attempt.** Ignoring an optional marker that predated the recorded cycle [published a half-written one](constant-marker-completes-half-written-cycle.md).

**Test.** The expected failure of `test_unchanged_optional_marker_does_not_block_latest` in `tests/nodes/coordinator/test_recurring_files.py`.
