# A silent replica was never evicted while its member led Raft

A model that wrote none of the code found it, pausing a coordinator but not its etcd member. No eviction followed, and the restart of another replica then stopped all reads.

**Cause.** Only the replica of Raft's leader evicted, so that evictions would not race.

**Fix.** If Raft's leader belongs to a silent replica, the first other replica by name evicts. The [barrier](admission-removes-eviction-barrier.md) now keeps concurrent evictions safe.

**Test.** `test_silent_replica_is_evicted_while_its_member_leads_raft` in `tests/storage/consensus/test_eviction.py`.

**Cost.** That eviction removes Raft's leader, so reads wait for one election of etcd (not measured).
