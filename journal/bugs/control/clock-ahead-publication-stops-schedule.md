# A publication by a leader whose clock was ahead stopped a schedule of recurring names

**Found by** a model that wrote none of the code, reproducing a known issue. With one replica's clock a day ahead, `latest` was published once. After
the clock was corrected, every due time was refused as older. Release 0.4.0 had continued, and its test had been changed to assert the refusal.

**Cause.** A recurring name has its time from the leader's clock, and that time was final.

**Fix.** If the schedule has submitted the retrain in service at a time that is yet to come, a due time lowers the recorded time to just below its
own. The current clock may be behind instead, so this applies only if the due name must wait for new files, or recurs before the recorded time.

**Test.** The three tests from `test_schedule_continues_after_a_publication_by_a_leader_whose_clock_was_ahead` on, in
`tests/control/test_recurring_names.py`.

**Cost.** During a pattern's first cycle, a clock that was ahead by less than a cycle stops the schedule until that time, and `status` says why. A
clock that is behind can publish the files of an earlier hour, if the schedule has not trained on them before; the next correct due time replaces
them.
