# A restore into one running replica stopped the others

Suspected by a model that wrote none of the code, reviewing recovery. It is reproduced in a test, not on separate processes.

## Cause

The restored replica reported a version above the store's head, so its peers took the store for rolled back and answered 503.

## Fix

A restored replica reports no version until it has caught up, and its catch-up fails while a peer has another history. The
error says to start with an empty directory. If the restored history continues the running one, the schedules in the store are
replaced only if they are older.

## Test

`test_backup_restored_into_a_running_deployment_stops_only_that_replica` in `tests/storage/test_backup.py`, and
`test_restore_into_a_running_deployment_keeps_its_later_pause` in `tests/storage/test_schedules.py`.

## Cost

None.
