# A corrected lag makes the schedule skip fresh hours

**Found by** a model that wrote none of the code, testing the latest fixes to requests and backups.

**Symptom.** With `hour-%H` and too short a lag, the schedule published files that were 19 hours old. After `snapshot_lag_seconds`
was corrected, it refused the fresh hour as older. Release 0.3.0 published it.

**Cause.** The [order of wrapping names](next-due-time-replaces-promotion.md) guessed the day of the name in service from the time
of its submission.

**Fix.** The schedule skips a wrapping name only if the snapshot in service has already superseded it in the same cycle.
A first fix compared modification times, and [caused other bugs](corrected-older-hour-replaces-newer.md).

**Test.** `test_schedule_publishes_the_due_hour_after_its_lag_is_corrected` in `tests/nodes/coordinator/test_wrapping_names.py`.

**Cost.** A due hour [replaces a later one](ahead-hour-is-replaced.md) that a request has published, as in 0.3.0.
