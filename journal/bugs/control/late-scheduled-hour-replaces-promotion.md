# A late scheduled hour replaced the promotion of a newer hour

A model that wrote none of the code found it while testing the previous fixes to requests and schedules.
With the pattern `hour-%H`, the retrain of `hour-05` waited, a candidate of `hour-06` was promoted, and `hour-05` then replaced it.

**Cause.** A republication ended no retrain of a schedule whose names wrap around.

**Fix.** It orders them by the schedule's cycle, as a request does, at the time when the republished retrain was submitted. A revert to
the previous day's `hour-06` therefore keeps the waiting retrain.

The independent review also suspected that a waiting retrain outlasts a change from `%d-%m-%Y` to `%Y-%m-%d`. It did, in both directions. Two scheduled
retrains are now ordered by their submissions if the names of either wrap around.

**Test.** `test_promotion_supersedes_only_the_scheduled_retrain_of_an_earlier_hour` and
`test_scheduled_retrain_supersedes_that_of_the_previous_pattern` in `tests/nodes/coordinator/test_wrapping_names.py`.

**Cost.** None.
