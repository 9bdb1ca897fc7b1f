# The pilot fitted chunks that had not been verified

Found by a model that was reading the code, and reproduced in a test with an in-memory store, not on separate processes.

**Symptom.** Beyond memory, a chunk with a corrupt response reached the pilot, which chooses round 1's point, its basis and the summaries' anchor.

**Cause.** A split is verified when its load ends. The pilot took every chunk in memory, including those of loads that wait for memory.

**Fix.** Before it answers, a worker verifies what each unfinished load has read, and checks that its files are unchanged. It omits a split that fails or has stalled.
Omitting all unfinished splits was rejected: a worker whose one split exceeds its memory would have no rows for the pilot.

**Test.** `test_pilot_takes_the_chunks_of_an_unfinished_load_only_if_they_are_intact` in `tests/readers/test_read_faults.py`.

**Cost.** With hashes, the rest of each partly read block, which is the whole file for CSV and Arrow. The time was not measured.
