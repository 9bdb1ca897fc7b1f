# A schedule whose names wrap around repeated a cancelled retrain

A model that wrote none of the code suspected it from reading, and a test confirmed it. With `hour-%H` and an interval below an
hour, the next due time submitted a cancelled waiting retrain again.

**Cause.** Such a schedule reuses its names, so it ignored every cancellation of a retrain whose files were unknown.

**Fix.** The cancellation holds if the name stands for the same period at both times.

**Test.** `test_schedule_repeats_a_cancelled_waiting_retrain_only_in_a_later_cycle`.

**Cost.** None.
