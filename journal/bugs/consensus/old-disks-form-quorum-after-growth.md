# Two old disks formed a quorum after a growth from three replicas to five (partly open)

The membership model predicted it, and a model that wrote none of the code reproduced it. Two disks from a time at which the third replica was evicted
returned after the growth, on machines that still had the configuration of three. They served version 9, although 11 had been saved.

**Cause.** The [precaution](../../decisions/replica-set-changes.md#what-the-model-found) against this needs the new configuration on every replica's
machine, and nothing checked that.

**Fix.** Before the set grows, the leader asks every replica to read its configuration file again, and waits until each names the added replica. No restart is needed.
An old data directory on any machine then starts with a configuration that makes it wait.

**Failed attempt.** The first version also demanded the configuration when a lost replica of three is replaced. Two old disks are no minority of three, so that refused a safe change.

**Test.** `grow_with_outdated_configuration` in `tests/faults/test_membership.py`.

**What stays open.** The original reproduction still fails, because it starts the two replicas with a saved copy of the former configuration, as a restore of two whole machine images would.
Their disks, configuration and credentials then equal those of a healthy cluster of three that restarts while its evicted replica is dead, and the other three replicas are stopped.
No rule can start in one case and wait in the other. The only remaining fix is to withdraw restarts without an evicted replica. Then one dead machine and one restart, an ordinary pair, would
stop every read until an operator forces a recovery, which itself can lose versions. That was not done.

**Cost.** A growth needs every replica upgraded, since 0.5.0 cannot show its configuration.
