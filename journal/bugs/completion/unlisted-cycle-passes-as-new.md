# The files of a cycle that no retrain had listed passed as new

Found while fixing [a late site's old files](recurring-name-takes-old-files-of-a-late-site.md).

**Symptom.** With `hour=%H`, yesterday's rows were published as today's if the writer was a little late, and no retrain had listed that name yesterday. That holds for every name on a
schedule's first day, and for the hours of any outage or pause on the day after.

**Cause.** Only the record of an earlier listing identified old files.

**Fix.** The rows of a period cannot be written before it begins. If the pattern has a period, a file that was modified over 12 hours before that is of an earlier cycle, and so is a
designated worker's marker. The retrain waits, and a window skips the snapshot. The leader's clock replaces a logical time in the future, so replays pass, and a backfill's files are later
than their period anyway. Times before the year 2000 are taken for placeholders.

**Rejected, on paper.** Comparing with the modification times of other names needs no clock, but on a first day those are all equally old.

**Limit.** Cycles under 12 hours, old files that were copied with new times, and `latest` still depend on a record. Their listings equal those of healthy data.

**Tests.** `test_files_of_a_cycle_without_a_retrain_are_not_taken_for_the_next` in `tests/nodes/coordinator/test_recurring_files.py`, and the last test of `test_registered_windows.py`.
The simulated writer dated every file at its first midnight, and now dates them in their hour.
`test_recurring_name_does_not_publish_the_files_of_an_earlier_cycle` in `tests/training/test_known_issues.py` is an expected failure for the limit.

**Cost.** Recurring names in a local time over 12 hours ahead of UTC need their zone in the pattern. A storage clock that is 12 hours behind stops such a schedule, with that reason.
