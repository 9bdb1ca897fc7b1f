# One cancellation stopped a schedule with a constant pattern

A model that wrote none of the code found it while testing the previous fixes to requests and schedules.
The pattern was `current`. After its waiting retrain was cancelled, five deliveries were ignored.

**Cause.** A cancellation holds until the name's next cycle, and a constant name has none.

**Fix.** With a constant name, each due time is a new cycle.

**Test.** `test_schedule_with_a_constant_name_continues_after_a_cancellation` in `tests/nodes/coordinator/test_wrapping_names.py`.

**Cost.** The next due time waits for the snapshot again. To stop that, pause the schedule.
