# One hour in former units discarded a healthy window

A model that wrote none of the code found it, testing an unreleased change to the gate. After four hours in kelvins, one hour in Celsius was published and skipped all four.
Its model's log-loss on the next hour was 35.8, against 0.41 in release 0.5.0. A healthy column that alternated between two levels showed it too.

**Cause.** [The attempt to skip a shift of two hours](shift-of-two-hours-stays-in-windows.md) counted the stored means from before the shift as a vote.
They and the newest hour outvoted every published hour of the window, and the loss was then checked only on the hours that remained.

**Fix.** The attempt was reverted.

**Test.** `test_one_hour_in_former_units_does_not_discard_the_window` in `tests/validation/test_known_misjudgments.py`.

**Cost.** A shift that two hours share stays in their windows, which cost 5% to 7% of the log-loss in the first report's series.
