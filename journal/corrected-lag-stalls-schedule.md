# A corrected lag makes the schedule skip fresh hours

**Found by** a model that wrote none of the code, testing the latest fixes to requests and backups.

**Symptom.** With `hour-%H` and too short a lag, the schedule published files that were 19 hours old. After `snapshot_lag_seconds`
was corrected, it refused the fresh hour as older. Release 0.3.0 published it.

**Cause.** The [order of wrapping names](next-due-time-replaces-promotion.md) guessed the day of the name in service from the time
of its submission.

**Fix.** A record keeps the latest modification time of its snapshot's files. One snapshot precedes another only if the latest
time for which it can stand precedes the other's earliest, which the files' age bounds. The schedule skips an hour only if its
files are also no newer than those in service, or if the snapshot in service has already superseded its name. Without modification
times, only the second applies.

**Test.** `test_schedule_publishes_the_due_hour_after_its_lag_is_corrected` in `tests/coordinator/test_wrapping_names.py`.

**Cost.** Two stored fields with defaults. If a request publishes an hour ahead of the schedule, an earlier hour that falls due
afterwards and has newer files replaces it, as in 0.3.0. It looks the same as a fresh hour after a correction of yesterday's
files. `test_schedule_keeps_a_requested_later_hour` marks this case as an expected failure. In the other direction, yesterday's
files that were rewritten after those of the due hour can still pass for today's, if their name is at most the lag plus one
interval ahead.
