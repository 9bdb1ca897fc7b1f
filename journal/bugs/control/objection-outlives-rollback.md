# A worker's objection to a marker outlives its return to release 0.5.0 (open)

**Found by** a model that wrote none of the code, testing the [check of markers](stale-majority-publishes-withdrawn-snapshot.md), of which it is a regression.

**Symptom.** A worker with a lagging mount objected, and restarted with release 0.5.0. Its mount then had the marker, but that snapshot and the next window stayed `delayed`.

**Cause.** A connected worker's objection stands until it answers again, and a worker of that release is never asked.

**Fix.** None was tried.

**Test.** `test_objection_ends_when_its_worker_returns_to_the_old_release` in `tests/nodes/coordinator/test_marker_check.py` is an expected failure.
