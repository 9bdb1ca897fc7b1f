# On workers' disks, a lost partition that `where` cannot match delays the retrain (open)

**Found by** a model that wrote none of the code, testing shards on the workers' own disks.

**Symptom.** With the worker of `country=fr` killed, a retrain of `country = 'de'` waited at a coverage of 50%.

**Cause.** A stored column overrides a directory's key, so the leader reads one file's schema before it omits a partition. With no file in the root, it omits none.

**Not tried.** Taking that schema from a worker's inventory, and omitting the shards in the plan. Omitting them without a schema could drop selected rows.

**Test.** `test_lost_partition_that_where_cannot_match_delays_no_retrain` in `tests/nodes/coordinator/test_private_disk_history.py` is an expected failure.
