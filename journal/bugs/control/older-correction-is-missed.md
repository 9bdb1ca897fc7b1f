# A correction of a window's older hour during the rounds is missed (open)

**Found by** a model that wrote none of the code, testing [the listing after the last round](correction-after-first-round-is-missed.md). Release 0.5.0 did the same.

**Symptom.** An older hour was rewritten once after round 3 of 20, and its former rows were published. So were those of a deleted hour.

**Cause.** Once a listing after the last read has confirmed the window, the final one compares only the newest snapshot.

**Failed attempt.** Restarting for a change of any snapshot [starved long retrains](older-rewrites-starve-retrain.md).

**Not tried.** One restart for older hours, which would bound that starvation.

**Test.** The case `older` of `test_correction_during_the_last_round_is_published` in `tests/nodes/coordinator/test_long_windows.py` is an expected failure.
