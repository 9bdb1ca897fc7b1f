# A restored override was shown as a revert

An existing test found it: after a restore above the backup's version, the history called an
overridden model a revert.

**Cause.** Only the first republication of a rejected model counted as its override, and a restore's copy is a later one. The same
held for a promotion.

**Fix.** A restore's copy stores the version that had published the model before the first restore, and the origin is that
version's.

**Test.** `test_restored_model_keeps_its_origin[4-override]` in `tests/storage/test_backup.py`.

**Cost.** The field `copied_version` of entry format 4.
