# A worker's objection to a marker outlived its return to release 0.5.0

Found by a model that wrote none of the code, testing the workers' vote on markers. It was a regression.

**Symptom.** The snapshot and the next window stayed `delayed`, although the worker's mount had the marker by then.

**Cause.** An objection stood while its worker was connected, but such a worker is never asked again. Neither was one that a larger pool had displaced from the voters.

**Fix.** The objection of a worker of that release ends, and objectors are asked besides the voters.

**Test.** `test_objection_ends_after_a_rollback_or_the_growth_of_the_pool` in `tests/nodes/coordinator/test_marker_check.py`.

**Cost.** None.
