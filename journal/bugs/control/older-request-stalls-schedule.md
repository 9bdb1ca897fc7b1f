# A request for yesterday's snapshot makes the schedule skip fresh hours

**Found by** a model that wrote none of the code, testing the latest fixes to requests and backups.

**Symptom.** With `hour-%H` and a lag of 3 hours, `retrain --allow-older` published yesterday's files under the name of the
present hour. The schedule then refused its fresh hour as older.

**Cause.** The name in service counted as today's, whatever the age of its files.

**Fix.** That of the [corrected lag](corrected-lag-stalls-schedule.md).

**Test.** `test_schedule_continues_after_a_request_for_an_hour_of_the_previous_cycle` in
`tests/nodes/coordinator/test_wrapping_names.py`.

**Cost.** See that fix.
