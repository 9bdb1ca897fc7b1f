# A correction of a window's older hour during the rounds was missed (partly open)

**Found by** a model that wrote none of the code, testing [the listing after the last round](correction-after-first-round-is-missed.md). Release 0.5.0 did the same.

**Symptom.** An older hour was rewritten once after round 3 of 20, and its former rows were published. So were those of a deleted hour.

**Cause.** Once a listing after the last read had confirmed the window, the final one compared only the newest snapshot.

**Fix.** The final listing compares the whole window, until a change of an older snapshot has restarted the retrain once. The attempt stores that restart, so a failover keeps the bound.

**Failed attempt.** Restarting for every change of any snapshot [starved long retrains](older-rewrites-starve-retrain.md).

**Failed attempt.** Any other listing first used up that restart, even after a `chmod` in the newest snapshot. Now only another key of an older snapshot does.

**Still open.** A further change of an older snapshot, after the restarted attempt has read its rows, reaches only the next window. If every attempt meets a rewrite, either none is
published or one has outdated rows, so each bound leaves such a case.

**Tests.** `test_correction_during_the_last_round_is_published` in `tests/nodes/coordinator/test_long_windows.py`, whose case `[1, 0]` is an expected failure, and the test after it.

**Cost.** A retrain whose older hour is rewritten during its rounds runs them twice. The control state has one more optional field, which release 0.5.0 ignores.
