# A hung mount stopped a model's schedule

A model found it by reading the code. While a call to a local mount hung, the schedule submitted nothing, even if new calls
would have succeeded, and the status gave no reason.

**Cause.** The search for the newest snapshot and the check of a marker for preloading had no timeout. The schedule's errors went
only to the log.

**Fix.** Both have a timeout of 5 s, or of the interval down to 1 s. It doubles after each expiry up to 120 s, and is at least
twice the duration of the last call that returned. The status lists the error of the schedule's latest step as a problem.

**Tests.** `tests/nodes/coordinator/test_schedule_progress.py`.

**Cost.** Each abandoned call keeps a thread until it returns: one in 120 s during a long hang.
