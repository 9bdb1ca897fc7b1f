# A backup inside the state directory hid the replicas

Found by a model that wrote none of the code, testing backups. After `backup --output state/monday`, later runs of `backup`
and `audit` on `state` read that backup and exited 0.

## Cause

The search returned the first depth that had a history. The backup was at depth 1, and the replicas at depth 2.

## Fix

A history with a store beside it is a replica's, and those hide the others. A local cluster's `replicas/` come first, then
the directory's own history. The backup also checks that every source lies on the chain that it copies: a data directory
that was moved aside before a restore can be the longest.

## Test

`test_earlier_backup_does_not_hide_the_replicas` and `test_directory_with_two_different_histories_is_refused` in
`tests/storage/test_backup_sources.py`.

## Cost

None.

## Rejected

A marker file in each backup, because existing backups have none.
