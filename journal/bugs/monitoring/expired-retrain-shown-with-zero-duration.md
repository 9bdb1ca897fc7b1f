# An expired retrain was shown with a duration of 0 ms

**Found by** a model that wrote none of the code, using the dashboard in Chromium on a local cluster. The page said "0 ms of the 30.0 s deadline" beside "converged in 7 rounds", and listed one round.

**Cause.** An expired retrain is rebuilt from its last round, whose time stands for both the submission and the end. Nothing marked it.

**Fix.** Its status has `is_expired`, and the page says that the details have expired.

**Test.** `test_expired_retrain_has_no_duration` in `tests/nodes/dashboard/test_statements.py`.

**Cost.** Not measured.
