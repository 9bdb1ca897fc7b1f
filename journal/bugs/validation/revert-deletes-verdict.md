# A revert deleted the verdict on rewritten files

A model that wrote none of the code suspected it from reading the gate, and a test confirmed it. A snapshot was
published, rewritten and rejected. A revert to its first model deleted the verdict on the new files, so the next window
had to load and judge them again.

**Cause.** A publication deleted the verdict by the snapshot's name alone.

**Fix.** It deletes only a verdict on the files that the model was trained on. If the retrain's record has expired,
those are unknown, and the verdict is deleted as before. That is safe, as is losing the verdicts in a restore: a
snapshot that the baseline has not accepted is judged again.

**Test.** `test_a_revert_keeps_the_verdict_on_other_files_of_its_snapshot` in `tests/validation/test_republication.py`.

**Cost.** None.
