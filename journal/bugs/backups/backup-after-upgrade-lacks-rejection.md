# The backup after an upgrade lacked the last rejection

Found by a model that wrote none of the code, testing upgrades. `status` showed a rejection of release 0.3.0 after the upgrade.
After a backup and a restore, it showed no problems, and the alert's gauge was 0.

## Cause

A backup takes the failure from `ModelRecord.last_failure`, which only a retrain that finished under this release had set.

## Fix

A new leader fills an empty `last_failure` from the record of the model's last retrain, before it accepts any request.

## Test

`test_archive_gets_the_last_failure_that_an_earlier_release_stored` in `tests/nodes/coordinator/test_archived_failures.py`.

## Cost

One write for each such model in the first term after an upgrade. The time was not measured.
