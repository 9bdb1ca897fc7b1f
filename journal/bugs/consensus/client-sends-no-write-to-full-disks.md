# `model prune` and `retrain --cancel` failed on full disks, although the leader accepted them

**Found by** a model that wrote none of the code, filling every disk to below `min_free_bytes`. Both commands exited 1 with "no replica answered", while a plain request succeeded.

**Cause.** The client sent a write only after a 200 from `/readyz`, from which it takes the write's `revision`. An unready replica gave none.

**Fix.** If every disk is full, `/readyz` still answers 503, but confirms the state and includes the `revision`. The client writes to any replica that gives one, so the precondition stays.

**Test.** `test_writes_to_an_unready_replica_that_has_confirmed_a_revision` in `tests/client/test_client.py`, and
`test_readiness_has_the_revision_while_every_disk_is_full` in `tests/nodes/coordinator/test_retrain_alerts.py`.

**Cost.** One store read for each such probe (not measured). The client of release 0.5.0 still sends no write.
