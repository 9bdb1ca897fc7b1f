# A paused evictor's barrier blocked every read

A model that wrote none of the code found it, pausing the evicting coordinator, among five replicas, once its barrier existed. The three intact replicas answered 503 for over 60 s.

**Cause.** A barrier defers every confirmation, and only the replica of Raft's leader removed an abandoned one. Its member kept leading.

**Fix.** Any ready replica completes a barrier that it has seen for the write timeout, 5 s by default. That is safe because it [removes the barrier's target first](admission-removes-eviction-barrier.md).

**Test.** `test_barrier_of_a_paused_replica_is_removed_while_its_member_leads_raft` in `tests/storage/consensus/test_eviction.py`.

**Cost.** Each replica lists its member's view once more every `raft_election`. Reads still fail during those 5 s.
