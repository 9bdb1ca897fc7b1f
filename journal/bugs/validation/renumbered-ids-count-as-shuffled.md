# In a window of three or more, renumbered ids counted as shuffled

A model found it while adding [the check of shuffled ids](../../decisions/id-gate.md). An hour whose ads had been renumbered, reusing the old numbers, was rejected.

**Cause.** Only the candidate's gain distinguished the two, and the older snapshots cancel it.

**Fix.** A field passes if [the variance of its effects](shuffled-ids-pass-in-first-window.md) in the snapshot is certainly above a quarter of that in the last published one.

**Measured** on the 30 settings of that entry. No renumbered hour was rejected, against 3. Of the wholly or partly shuffled hours, 7 were rejected, as before.

**Test.** `test_renumbered_ids_are_fit_in_a_window` in `tests/validation/test_id_information.py`.

**Cost.** The baseline gains two floats for each field. The first retrain after an upgrade has none, and judges as before.
