# A paused schedule replaced a revert

A model that wrote none of the code found it, testing requests. While the object store stalled, an operator paused the
schedule and reverted. The schedule's listing then returned, and it submitted the next hour.

**Cause.** The schedule used the settings that it had read before the listing. A retrain that it had already submitted, such
as one that waited for its marker, passed a pause as well.

**Fix.** The submission compares the settings under the queue's lock. The transaction that pauses also fails the schedule's
unfinished retrains, unless an operator has requested the same one, and releases their due time.

**Test.** `tests/nodes/coordinator/test_schedule.py::test_schedule_that_is_paused_during_its_listing_submits_nothing`, and
`tests/nodes/coordinator/test_write_conditions.py::test_pause_ends_the_schedules_pending_retrain_until_it_resumes`.

**Cost.** A pause discards the rounds of the schedule's running retrain.
