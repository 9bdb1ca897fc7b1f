# Restored replicas adopted the set of one that had kept running

A model suspected it while it fixed [a related bug](outside-replica-imposes-membership.md), and another reproduced it. Five replicas became three, and
a backup was restored onto five while one of the three kept running. After that one was stopped and restored too, the deployment ran with three replicas, and two
waited to be added. No version was lost.

**Cause.** The higher generation won, although a restore resets it, so generations of two histories have no order.

**Fix.** A reported set names the `cluster_id` of its history, without the nonce, and keeps it when it is passed on. A replica with another id ignores it. An empty disk has no id and
adopts any set, so it discards that set if its catch-up gives it another id.

**Rejected, on paper.** An id of the reporting replica, instead of the set, lets an empty replica pass on the former set under the new id.

**Test.** `test_restored_replica_keeps_no_membership_of_an_earlier_history` in `tests/storage/consensus/test_peers.py`. On real processes, all five became ready, also with two
left empty instead of restored.

**Cost.** One optional field in reports and in `consensus/membership`. A survivor of release 0.5.0 sends none, so its set is still adopted.
