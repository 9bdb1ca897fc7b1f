# A majority that restarts before a dead replica's eviction waits for it (no fix is possible)

**Found by** the tests of [the start rule](../../decisions/start-rule.md).

**Symptom.** All three replicas are killed, and two start again with current disks. Both report that the third "has not reported its disk", and serve nothing.

**Cause.** A restart omits a replica only if a majority of the disks holds [its eviction](../../decisions/eviction.md), which takes 20 s.

**What no fix can do.** The two disks equal those of a cluster in which one of them is an old copy, and the dead replica has the only remaining copy of a saved version. Starting would lose that version.

**Test.** `test_majority_with_current_disks_restarts_while_one_replica_is_dead` in `tests/storage/consensus/test_known_issues.py` is an expected failure.
