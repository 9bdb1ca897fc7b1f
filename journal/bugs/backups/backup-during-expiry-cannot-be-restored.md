# A backup that overlapped an expiry could not be restored

Found by a model that wrote none of the code, testing backups. With a short retention and a retrain during a slow backup,
`backup` exited 0 and `restore` exited 1.

## Cause

The backup chose its last version first, and copied that version's blobs last. They had expired by then, but the last
version of a history never counts as expired.

## Fix

The blobs of the last version are copied first. If one has expired, the backup takes the source's new last version and
continues. An older version that expires during the copy is expired in the backup too.

## Test

`test_backup_that_overlaps_an_expiry_restores` in `tests/storage/test_backup_sources.py` places the expiry before each of
the first reads.

## Cost

None.
