# With a root, a correction after round 1 was not noticed

**Found by** a model that wrote none of the code, testing the core. Both files of an id model's snapshot were replaced after round 2. The replaced rows were published
13 rounds later, with coverage 1. Release 0.5.0 did the same.

**Cause.** The leader listed the window only after a round that had read new rows, and that listing confirmed the publication however old it was.

**Fix.** A round with an outcome waits for a listing that begins after its close. The earlier listing stays, so that a long retrain on outdated files ends early.

**Test.** `test_correction_during_the_last_round_is_published` in `tests/nodes/coordinator/test_long_windows.py`.

**Cost.** One more listing of the window, and on a mounted root one [check of its markers](stale-majority-publishes-withdrawn-snapshot.md), before each publication (not measured).
A root that the leader cannot list at that moment delays the publication, even if all rows are in memory.
