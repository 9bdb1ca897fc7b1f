# A follow-up dropped an older snapshot that was being rewritten

Found by a model that wrote none of the code, and reproduced with a real worker.

**Symptom.** The marker or the directory of a window's older snapshot was deleted for a correction, shortly before the publication. A follow-up published the window
with a still older snapshot in its place. Without such a snapshot none started. In both cases the correction was never trained.

**Cause.** The window had as many snapshots as before, which also holds if a late snapshot displaces the oldest. A difference that was no correction ended the watch.

**Fix.** A sealed snapshot may leave the window only if all remaining ones are newer. Otherwise, and while files are absent, the window is listed again until the deadline.

**Tests.** `test_follow_up_waits_for_an_older_snapshot_that_is_being_rewritten` in `tests/nodes/coordinator/test_correction_watch.py`.
