# A model with a window of one dropped the stored units

A model that wrote none of the code suspected it from reading the gate, and a test confirmed it. After such a model, as
after the promotion of a `--window 1` candidate, a window of two published an hour with a column multiplied by 1,000.

**Cause.** A window of one measures no units, and stored none. The next window then took its majority's, and a tie went
to the newest snapshot.

**Fix.** The stored units are kept and marked as stale. The next window takes those of the served model's snapshot, and
keeps the stored ones as replaced if they differ.

**Test.** `test_the_units_outlast_a_model_with_a_window_of_one` in `tests/validation/test_baseline_changes.py`.

**Cost.** The baseline has one more field, with a default.
