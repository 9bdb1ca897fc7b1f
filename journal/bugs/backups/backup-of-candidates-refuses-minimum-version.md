# A backup of candidates refused the minimum version

Found by a model that wrote none of the code, testing backups. A backup without a published model could not be restored
above the versions that readers had seen, so their numbers were issued again.

## Cause

A restore filled the gap with copies of a published model, and had no other kind of entry.

## Fix

It fills the gap with placeholders. They change no model's state, are not listed and answer 404.

## Test

`test_restore_without_a_published_model_skips_the_versions` in `tests/storage/test_backup_sources.py`, and
`test_restore_without_a_published_model_passes` in `tests/storage/test_audit.py`.

## Cost

Part of entry format 4.
