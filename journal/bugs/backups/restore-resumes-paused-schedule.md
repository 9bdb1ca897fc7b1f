# A restore resumed a paused schedule

Found by a model that wrote none of the code, testing the known issues. After a pause, a revert, a backup and a restore, the
configured schedule ran and replaced the reverted model.

## Cause

Schedules set through the API were only in etcd or SQLite, which a backup cannot read offline.

## Fix

Each replica keeps a copy in `history/schedules`. It updates the copy whenever the store reports a change, and before it
indexes a version, so a backup never has a version without the changes before it. The local store is read to detect a
change, and a confirmed read supplies the new value. A replica that copies entries from a peer takes the peer's schedules
first, if their revision is higher.

The transaction that advances an empty or old store to the archive's head also writes the schedules. A replica campaigns
only after its first confirmation, so no leader reads the store earlier. A history whose last entry has format 4 must have
the file. For an older one, `backup` and `restore` say that the schedules are unknown.

## Test

`tests/storage/test_schedules.py`, and `test_restored_cluster_keeps_its_schedule_paused` in
`tests/storage/test_commands.py`.

## Cost

One local read of the store on each replica for each version, and one confirmed read at each start; neither is measured.
There is a new file, and the replicas' pages of entries carry it. A change is missing from a backup if the replica stopped
in the moment before it learned of it, and no version followed.

## Rejected

Schedules inside the entries. A pause is often the last change before a backup, so a separate file is needed anyway.
