# A worker in a restart loop delayed the retrain until its deadline

Found by a model that wrote none of the code, testing the core. A worker with 1% of the rows was killed 3 s after each connection, and restarted at once.
After 202 s and 41 restarts, the retrain was still `delayed`.

**Cause.** The timeouts for unavailable and for silent splits start again at each change of status, and so at each reconnection. An awaited round had no other limit.

**Fix.** `ExclusionPolicy` counts how often a split has lost its readers since its last answer. From the third time, it counts as silent since the first,
whenever it has no reader. A loss below the minimum coverage, such as a cut of the network, resets the counts.

**Test.** `tests/training/test_restart_loops.py`.

**Cost.** A slow worker that disconnects three times during one load can be excluded. It is included again once, as after any exclusion.
