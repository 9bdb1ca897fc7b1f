# Eight workers with stale mounts outvoted any larger pool

Found by a model that wrote none of the code, testing [the fix for lasting objections](rolled-back-worker-keeps-objection.md).

**Symptom.** The retrain stayed `delayed` after 16 workers with current mounts had joined.

**Cause.** The objectors took 8 of the 15 votes.

**Fix.** They were asked besides the 15 voters. That [failed for 15 objectors](objectors-outvote-larger-pool.md), so every worker is now asked.

**Test.** `test_objectors_do_not_displace_the_voters_of_a_grown_pool` in `tests/nodes/coordinator/test_marker_check.py`.

**Cost.** A few more queries while an objection stands.
