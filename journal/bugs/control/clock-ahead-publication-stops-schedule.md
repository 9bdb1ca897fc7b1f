# A publication by a leader whose clock was ahead stopped a schedule of recurring names

**Found by** a model that wrote none of the code, reproducing a known issue. With one replica's clock a day ahead, `latest` was published once. After
the clock was corrected, every due time was refused as older. Release 0.4.0 had continued, and its test had been changed to assert the refusal.

**Cause.** A recurring name has its time from the leader's clock, and that time was final.

**Fix.** If the schedule has submitted the retrain in service at a time that is yet to come, a due time lowers the recorded time to just below its
own. The current clock may be behind instead, so this applies only to the name in service, or if
[a majority's clocks confirm it](clock-behind-publishes-earlier-hour.md).

A single replica has no peer, so that rule stopped it for up to a cycle. Its workers now confirm the time: the replica must have seen its own clock
being set back, and most workers that started before that must agree with the result. Each states its start by both its clocks. A later worker may
run on the same machine, with the same clock that is behind.

**Failed attempt.** The first fix used no other clock. It left a pattern's first cycle stopped, and let a clock that was behind publish an earlier hour.

**Test.** The three tests from `test_schedule_continues_after_a_publication_by_a_leader_whose_clock_was_ahead` on, in
`tests/control/test_recurring_names.py`, and `test_schedule_continues_after_a_clock_that_was_a_few_hours_ahead` there. For one replica,
`test_workers_confirm_the_setback_of_a_single_replicas_clock` in `tests/nodes/coordinator/test_peer_clocks.py`.

**Cost.** If a single replica or most of its workers have restarted since the correction, or those workers started with the wrong clock too, the schedule stops for at most one cycle, and `status` says why.
The state and the clocks then equal those of a machine that has started with its clock behind. Those cases of the tests are expected failures.
