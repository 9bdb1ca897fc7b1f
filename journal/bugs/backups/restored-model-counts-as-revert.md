# A restored model counted as a revert

Found by a model that wrote none of the code, testing backups. After a restore above the backup's version, `status` called the
model in service a revert. It also found that `restore` refused the root of a new file system.

## Cause

A restore republished each model as a revert does, and the queue treats such a model as an operator's choice. The check for an
empty directory counted `lost+found`.

## Fix

The copy of a retrained model has `is_restored`, and counts as a retrain's. The copy of a revert, an override or a promotion
names the same source as the original. `lost+found` is ignored.

## Test

`test_restored_model_keeps_its_origin` and `test_root_of_a_new_file_system_counts_as_empty` in `tests/storage/test_backup.py`.

## Cost

Part of entry format 4.
