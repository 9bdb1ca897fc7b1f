# An empty `_temporary` removes finished hours from a window

Found by a model that wrote none of the code, testing the fixes of completion markers.

**Symptom.** Under `job-commit`, a job started in the previous date's directory, and a model was published without that date's three hours.

**Cause.** `has_unidentified_job` made them incomplete, and a window skips an incomplete older snapshot.

**Fix.** If that is the only obstacle, the retrain waits as it does for its newest snapshot. Accepting the hours could take one that the job is still writing.

**Test.** `test_window_waits_for_an_unidentified_job_above_an_older_snapshot` in `tests/datasets/test_completion.py`.

**Cost.** The retrain waits until the job stages a file or ends. An abandoned empty `_temporary` must be deleted, and the reason names it; not measured.
