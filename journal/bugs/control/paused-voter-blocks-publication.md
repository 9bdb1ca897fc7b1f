# One paused, upgraded worker delayed a publication among workers of release 0.5.0

**Found by** a model that wrote none of the code, testing the [check of markers](stale-majority-publishes-withdrawn-snapshot.md). The publication took 27.6 s instead of 0.6 s.

**Cause.** That worker was the only one that could answer, and the check needed one answer.

**Fix.** A worker that has missed a heartbeat is not asked, and no answer is needed while a worker of release 0.5.0 is connected.

**Test.** `test_paused_voter_does_not_block_workers_of_the_old_release` in `tests/nodes/coordinator/test_marker_check.py`.

**Cost.** Until that heartbeat, each check waits 3 s for the worker. The same publication took 6.6 s, in one run.
