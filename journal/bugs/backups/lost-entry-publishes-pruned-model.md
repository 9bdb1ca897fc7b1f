# After a lost entry, a restore published a pruned model

**Found by** a model that wrote none of the code, testing `backup --skip-damaged` with id models. The model in service could not be downloaded, no omission
said so, and every later `audit` and `backup` failed.

**Cause.** With the last publication's entry lost, the restore republished the previous one, whose coefficient file had been pruned.

**Fix.** `backup` and `restore` list such a model, and the restore leaves it without a version in service. Nothing can be served instead: the lost entry
had the only copy of the dense coefficients, and the older version's file is deleted.

**Test.** `test_pruned_version_does_not_replace_a_lost_publication` in `tests/storage/test_damaged_entries.py`. The script that found it expected
`model get` to succeed. It was rerun expecting that the model is not found, with its other checks unchanged.

**Cost.** That model answers 404 until its next retrain, which has no baseline for the gate.
