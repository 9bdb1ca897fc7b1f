# The test of a paused worker's stale allocation lost its preconditions

**Found by** repeated runs of `test_paused_worker_returns_with_a_stale_allocation`. On a loaded machine it failed in 2 of 7 runs with a wait of 10 s, and with a pause of 3 to 12 s in 6 of 6. No run violated a promise.

**Cause.** The harness had two mistakes, which the recorded traffic shows.

- The test kept round 3 open by withholding one worker's answer. Speculative tasks replaced it, so the retrain ended during the pause.
- A new connection starts with an `AssignmentCleared` that lists the slots which remain. The proxy took it for the end of the assignment, and delivered the withheld allocations. The worker then had no stale one.

**Fix.** The test withholds the answer of a shard's only reader. The proxy follows each node's assignments by slot. The assertion is unchanged, and the test also runs with a pause of 6 s.

**Test.** The same one, in `tests/faults/test_pool.py`. It passed 9 of 9 runs with each pause.

**Cost.** One more cluster in the suite.
