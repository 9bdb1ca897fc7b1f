# A window of a whole cycle records the next period's files as the previous cycle's

Found by a model that wrote none of the code, testing the fixes of completion markers.

**Symptom.** With weekday names and a window of 7, Tuesday's job finished before Monday's. Tuesday's retrain then waited for ever.

**Cause.** `record_window` took any files that were older than the newest snapshot's for those of the past cycle.

**Fix.** If a name's next time is nearer than its last, its files are recorded only if they precede those of every later snapshot in the window.
Monday's window still trains on Tuesday's early files, which look like a correction.

**Test.** `test_window_does_not_record_the_next_hour_that_was_written_early` in `tests/nodes/coordinator/test_recurring_files.py`.

**Cost.** A window no longer records a correction in the older half of a cycle; not measured.
