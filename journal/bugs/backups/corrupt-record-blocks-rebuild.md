# One corrupt record blocked the rebuild of every model

Found by a model that wrote none of the code, testing recovery. With two disks lost and a bit flipped in the oldest record
on the third, `backup` and `restore` both refused.

## Cause

A backup had to be complete, and nothing let an operator accept the loss of a record that only the audit reads.

## Fix

The error names `--skip-damaged`. With it, the records up to the last damaged one count as expired, a corrupt `state` is
derived from the entries, and corrupt schedules are omitted. The report lists each omission. It is not the default, because
a routine backup must fail when its source is damaged.

## Test

`test_damaged_file_is_skipped_only_on_request` in `tests/storage/test_backup_sources.py`.

## Cost

Intact records before a damaged one are not audited afterwards, because expiry is a prefix. A damaged entry has
[its own fix](damaged-entry-blocks-rebuild.md).
