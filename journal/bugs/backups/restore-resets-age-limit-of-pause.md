# A restore resets the age limit of a paused schedule

**Found by** a model that wrote none of the code, testing the latest fixes to requests and backups.

**Symptom.** A daily schedule was paused and restored. Its model was then stale after the configured interval, and `status` named
a third interval, the default of 3600 s.

**Cause.** A backup lacked `stated_interval_seconds`, and the problem's cause took its interval from the settings of the pause.

**Fix.** The archive's copy of the schedules holds the interval. During a pause, the cause refers to the schedule's last interval,
and gives no number.

**Test.** `test_pause_keeps_the_interval_by_which_a_model_is_stale` in `tests/nodes/coordinator/test_reported_state.py`.

**Cost.** One field with a default.
