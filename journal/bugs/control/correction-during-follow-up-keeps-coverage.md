# A correction during a follow-up failed as if only its change times were new

A model that wrote none of the code suspected it from reading, and a test confirmed it.

**Cause.** A [follow-up for other change times](repetition-replaces-complete-model-with-partial.md) must not lower the coverage. If its files
were corrected while it ran, the retrain that replaced it inherited that condition.

**Fix.** A listing that finds other files in the newest snapshot drops the condition.

**Test.** `tests/nodes/coordinator/test_corrected_follow_up.py`.

**Cost.** None.
