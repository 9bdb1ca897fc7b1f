# An unready replica exported stale gauges

**Found by.** A model that wrote none of the code, testing the operator's tools.

**Symptom.** A replica that started alone from an old disk exported `latest_version` 15 instead of 28, and 0 for every
`last_retrain_state`.

**Cause.** The first came from its own disk, and the second from an empty default. The counts of expected and failed workers
likewise had a local fallback.

**Fix.** The first two need a confirmed state, and the worker counts need the leader's answer. Otherwise they have no sample.

**Test.** `test_replica_without_a_quorum_exports_no_stored_state`.

**Cost.** `DetnewtonWorkersLost` is silent while there is no leader; `DetnewtonNoLeader` fires then.
