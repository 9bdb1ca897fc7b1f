# An emptied replica can copy a history that precedes a restore

**Found by** a model that wrote none of the code, testing recovery procedures.

**Symptom.** With five replicas, of which one had a disk from before a restore, an emptied one copied that disk's entries. It then refused to serve, with "the history diverges".

**Cause.** An empty index continues any chain, and the catch-up takes the peers in the order of their answers.

**Not built.** The catch-up could prefer peers that have confirmed their head with the store. It was not tried. Empty both replicas.

**Test.** The expected failure `test_empty_replica_can_leave_a_history_that_precedes_a_restore` in `tests/storage/test_repair.py`.

**Closed** by [cluster identity and proven backups](../../decisions/cluster-identity.md).
