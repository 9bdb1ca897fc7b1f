# After a restore, a revert deleted a stated sampling rate

**Found by** a model that wrote none of the code, testing backups. After a restore, two reverts in a row made a window train on the first one's snapshot
at another rate. The model predicted 0.89 of the clicks, against 1.02 after a restart.

**Cause.** A revert states its retrain's rate again. A record that is rebuilt from the version log had none, so the revert deleted the statement and relied
on the checkpoint in service, which the second revert replaced.

**Fix.** A rebuilt record has the rate of its model. That also covers a record that has expired without a restore.

**Test.** `test_reverts_after_a_restore_keep_the_rates_of_their_snapshots` in `tests/nodes/coordinator/test_long_window_rates.py`.

**Cost and limit.** No format changes. A model of release 0.3.0 or earlier with the rate 1 still relies on its checkpoint, because release 0.2.0 wrote that rate whatever was stated.
