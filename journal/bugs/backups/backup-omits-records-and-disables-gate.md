# A backup without records passed, and disabled the gate

Found by a model that wrote none of the code, testing backups. A replica below `min_free_bytes` indexes entries but refuses
blobs. `backup`, `audit` and `restore` of it all exited 0, and the restored cluster published an hour with a tenth of the
clicks.

## Cause

The offline tools excused every blob above a replica's `complete_version` as lag, even if no replica had it. The backup only
recorded that in its own `state`. The gate's baseline is in one of those blobs.

## Fix

A blob of a version that has not expired must be on some source. The tools wait 10 s for an upload in progress, and then
fail and name the file. `restore` applies the same rule, so it refuses an incomplete backup of an earlier release. See also
[the unreadable baseline](gate-passes-after-unreadable-checkpoint.md).

## Test

`test_replica_that_refused_records_is_no_source` and `test_backup_waits_for_a_record_that_is_in_transit` in
`tests/storage/test_backup_sources.py`, and `test_records_that_no_replica_has_received_fail` in
`tests/storage/test_audit.py`.

## Cost

A replica that is still copying records after the loss of its disk cannot be backed up or audited alone until it has them.
