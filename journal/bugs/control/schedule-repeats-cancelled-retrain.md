# A schedule repeated a cancelled retrain

A model that wrote none of the code found it, testing requests. With a daily pattern and a shorter interval, the next due
time ran a cancelled retrain again.

**Cause.** Any submission restarted a failed retrain, and the schedule's was exempt from the check for cancellations.

**Fix.** The schedule restarts no failed retrain, and no request that was cancelled while it was pending, unless its names
wrap around. Since nothing repeats a failure, an unexpected exception, such as a lack of memory, now restarts a retrain
twice before it fails it.

**Test.** `tests/nodes/coordinator/test_write_conditions.py::test_schedule_does_not_repeat_a_cancelled_retrain`, and
`tests/nodes/coordinator/test_schedule.py::test_unexpected_exception_restarts_a_retrain_twice`.

**Cost.** A retrain with a lasting internal error runs three times, with pauses of 1 s.
