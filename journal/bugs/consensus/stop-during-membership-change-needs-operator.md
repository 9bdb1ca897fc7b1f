# Stopping all replicas during a membership change can need an operator (open)

**Found by** the membership model, whose [results](../../decisions/eviction.md#the-model) call these cases interrupted or stuck.

**Symptom.** After all replicas stop during a rejoin, an eviction or `replica apply`, no quorum starts without a forced recovery. The model loses no version in those cases.

**Cause.** The disks disagree on the voters. In a growth to four, two logs that precede the fourth promotion are a quorum of three voters, so the start rule cannot start them.

**Not tried.** Recording the intended change on a majority before making it, so that the start rule can finish it.

**Test.** `test_no_restart_during_a_change_of_the_replica_set_needs_an_operator` in `tests/storage/consensus/test_planning.py` is an expected failure.
