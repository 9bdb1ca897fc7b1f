# An hour whose own retrain had failed shortened the window

A model that wrote none of the code found it while testing the previous fixes to requests and schedules.
One of its files lacked a column. The next window skipped the hour, and did not take the next older one.

**Cause.** The earlier failure was consulted only if the window's retrain failed, and not if the gate's review skipped the snapshot.

**Fix.** It is consulted wherever a snapshot is skipped.

With `missing = "indicator"`, such an hour enters later windows. Their coefficients equal, within 2e-6, those for a file whose cells are null.

**Test.** `test_failed_snapshot_that_is_still_damaged_is_replaced_by_the_next_older_one` in `tests/nodes/coordinator/test_repaired_snapshots.py`.

**Cost.** None.
