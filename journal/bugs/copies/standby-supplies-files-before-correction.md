# A standby supplied a shard's files from before a correction

Found by an earlier review, and reproduced on real processes by a model that wrote none of the code.

**Symptom.** The designated worker had a correction and was down. After 5 s, a new retrain published the standby's earlier 10,000 rows with
coverage 1.

**Cause.** A stored registration verified copies for any later request, although nothing had listed the disk since.

**Fix.** A registration verifies copies only if its worker has listed the shard since the retrain's request. Otherwise the shard counts at
its upper bound as missing data. This replaced the grace periods for reconnecting workers. See [the
decision](../../decisions/shard-registrations.md).

**Tests.** `test_registration_from_before_the_request_verifies_no_copy` in `tests/training/test_registrations.py`, and
`test_registration_outlasts_the_leader_but_not_its_request` in `tests/nodes/coordinator/test_changing_copies.py`.

**Cost.** Without a manifest's hashes, a standby no longer covers a designated worker that was down before the request.
