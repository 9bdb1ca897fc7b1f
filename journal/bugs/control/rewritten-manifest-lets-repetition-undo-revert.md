# The upgrade's new manifests let a repeated request undo a revert

**Found by** a model that wrote none of the code, testing upgrades.

**Symptom.** Release 0.3.0 published two hours with manifests, and one was reverted. After the upgrade's `manifest --write`, repeating its request published it again. No data file had changed.

**Cause.** The retrain's id covers the former manifest, which is gone, so the files counted as corrected.

**Fix.** If an earlier release's retrain of the same settings has been replaced, and no file of its window is newer than it, a request with a manifest needs `allow_older`.
A first version compared only six settings and the newest snapshot, so it refused corrections, and it missed a rollback with `allow_older`.
The second also compared the columns that other models reserve, so a new model defeated it. The third ignored a column that the request itself reserved.

**Test.** `test_rewritten_manifest_does_not_undo_the_revert_of_an_earlier_release` in `tests/nodes/coordinator/test_manifest_changes.py`.

**Cost.** A real correction of such a retrain needs `--allow-older` too if it only deletes files, adds files with earlier times or changes a `revision`, which is the test's expected failure, or removes a name from `reserved_columns`.
So does a change of a setting that the model does not state, if the record has expired or its settings exceed 4,096 bytes. `tests/nodes/coordinator/test_legacy_reserved_columns.py` has the expected failures of these two cases.
