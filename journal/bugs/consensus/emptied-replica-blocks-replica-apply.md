# An emptied replica with the target's configuration blocked `replica apply`

**Found by** a model that wrote none of the code, testing the core under faults.

**Symptom.** During a change from {0, 1, 2} to {2, 3, 4}, replica 2 restarted on an empty disk after the configuration had been copied. It stayed unready, and `replica apply` waited for it until its timeout.

**Cause.** An empty disk asks only the configured peers for the membership, and those had not been added. The leader sent the membership only to an added replica, after all members were ready.

**Fix.** While `replica apply` waits for a member that has stored no membership, the leader sends it one, after confirming its quorum. That member then rejoins as after any lost disk.
It still stays unready until `replica apply` runs, which the new replicas' readiness checks advise.

**Failed attempt.** The set was first sent without its history's id, so a restored replica adopted that of former replicas which still ran, and its cluster did not start. `test_sent_membership_is_adopted_only_within_its_history` shows it.
A member that was killed between its copy and the storing of the set also showed [a second bug](copied-archive-starts-second-etcd-cluster.md).

**Still open.** An emptied member of release 0.5.0 ignores the set. Restart it with the former configuration.

**Rejected alternative.** Sending the membership with every poll needs no command, but a former machine without a quorum could then impose its set on an empty disk.

**Test.** `test_change_sends_the_membership_to_a_member_that_has_lost_it` in `tests/storage/consensus/test_replacement_order.py`. On real processes, `replica apply` then succeeded in the one run that was made.

**Cost.** One request for each poll of `replica apply` in that state. No protocol changed.
