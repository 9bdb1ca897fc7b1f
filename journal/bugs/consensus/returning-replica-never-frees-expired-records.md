# A returning replica filled its disk and never recovered

Found by a model that wrote none of the code, testing replicas. A replica with a disk of the documented size returned after
the others had replaced all retained records. It filled the disk, stayed unready, and then blocked a restart of all.

## Cause

The catch-up copied every blob before the replica could vote, and garbage collection needs the store, so it ran only
afterwards.

## Fix

The catch-up [defers most blobs](recovery-grows-with-history.md), and [a full disk does not keep the replica from
etcd](full-disk-of-one-replica-blocks-restart-of-all.md). Before a lagging replica fetches records, it expires and deletes
those that a majority of the replicas has expired. A majority is required so that one wrong clock cannot expire the others'
records.

## Test

`test_returning_replica_deletes_expired_records_before_it_fetches_others` in `tests/storage/test_retention.py`.

## Cost

A replica cannot retain records for longer than a majority does.

## Rejected

Deleting before the catch-up. Without the store, nothing fails a commit that depends on a deleted blob.
