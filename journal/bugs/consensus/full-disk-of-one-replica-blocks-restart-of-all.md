# One full disk blocked the restart of all replicas

Found by a model that wrote none of the code, testing replicas. With 30 MB free on one of three replicas, the two intact
ones answered 503 after a restart of all.

## Cause

After a restart of all, each replica waits for the others' reports. The full one reported only after its catch-up, which
could not store a blob.

## Fix

A catch-up that fails on the replica's own disk no longer delays its etcd member. The replica stays unready, does not
campaign, and does not count as caught up in its peers' recovery. It finishes the copy once the disk is writable.

## Test

`test_full_disk_delays_only_its_own_readiness` in `tests/storage/test_replication.py`.

## Cost

None.
