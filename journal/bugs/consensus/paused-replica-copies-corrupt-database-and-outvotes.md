# A paused replica copied a corrupt database, and the two outvoted the intact one

**Found by** a model that wrote none of the code, testing the fix for [a stopped replica](lagging-replica-copies-corrupt-database-and-outvotes.md).
With a pause instead of a stop, a confirmed schedule was still undone on all three replicas.

**Cause.** A continuous member always counts towards the quorum that starts, because it may start without seeing the others. So the
paused member and the corrupt one formed the quorum, and the intact one never started.

**Fix.** Once all replicas have reported and no majority is continuous, a member whose log ends before the others' snapshot gives up its
continuity. That is what a restart of its replica does, so the start rule's proof is unchanged, and the earlier fix applies.

**Rejected on paper.** If only the others stopped counting it, it could still start by rule 1 on a later view, and complete a quorum of older logs.

**Test.** The paused case of `test_replica_that_is_behind_the_log_does_not_vote_with_a_copy_of_a_damaged_database` in
`tests/storage/consensus/test_damaged_database.py`.

**Cost.** That member then rejoins as a learner. With a corrupt database, all answer 503 until an operator empties the corrupt replica.
