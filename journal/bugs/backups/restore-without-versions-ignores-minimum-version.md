# `restore` ignored `--minimum-version` if the backup had no version

**Found by** a model that wrote none of the code, testing restores. The backup held only a schedule. After `restore --minimum-version 118`,
the next model was version 6, and a reader of version 17 never received it.

**Cause.** A placeholder entry copies the model of its parent, so `restore_backup` skipped no number if there was no entry.

**Fix.** Such a restore starts the chain with a placeholder that has an empty model. No placeholder is ever served.

**Test.** `test_restore_of_a_backup_without_versions_skips_the_minimum_version` in `tests/storage/test_backup.py`.

**Cost.** One entry for each skipped number, as in any restore. No format changes.
