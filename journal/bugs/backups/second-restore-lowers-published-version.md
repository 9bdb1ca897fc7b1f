# A second restore lowered the published version

Found by a model that wrote none of the code, testing recovery procedures. After the restore of a daily backup, readers saw version 12.
A later disk was then recovered, whose history ended with a candidate's rounds above 12. Its restore with
`--minimum-version 12` published version 10, which readers refused (P4).

## Cause

`restore_backup` republished only if the backup ended below the minimum version. It assumed that readers had seen no other history.

## Fix

It republishes each model that is published below the minimum version, whatever the later entries are. The exception is a
minimum version that equals the backup's version: that is the documented value if nothing has happened since the backup, and such
a restore still changes nothing. The backup cannot distinguish that from a second restore with the same number, so the manual says to add 1 then.

## Test

`test_restore_republishes_each_model_up_to_the_minimum_version` in `tests/storage/test_backup.py`.

## Cost

A restore whose minimum version is below the backup's version, but above a model's published one, gives that model a new version
number. No format changes. The time was not measured.
