# After a restore, hour-23 replaces the newer hour-00

**Found by** a model that wrote none of the code, testing the latest fixes to requests and backups.

**Symptom.** With `hour-%H`, a request for `hour-23` replaced the restored `hour-00` without `--allow-older`.

**Cause.** A backup lacked the model's `name_cycle`.

**Fix.** The archive's copy of the schedules holds each model's cycle.

**Test.** `test_restore_keeps_the_cycle` in `tests/nodes/coordinator/test_wrapping_names.py`.

**Cost.** One field with a default. After the restore of an earlier backup, the order applies from the next scheduled publication.
