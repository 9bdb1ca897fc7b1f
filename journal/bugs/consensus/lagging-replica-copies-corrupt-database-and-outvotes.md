# A lagging replica copied a corrupt database, and the two outvoted the intact one (partly open)

**Found by** a model that wrote none of the code, testing the fixes of the replicas' recovery.

**Symptom.** One replica had been stopped for longer than etcd keeps its log, and another had lost a record. After a restart of all,
the intact replica discarded its disk, and a confirmed schedule was undone on all three.

**Cause.** The [comparison of the databases](diverged-etcd-revision-elects-two-leaders.md) started the third member to break the
tie. It received the corrupt leader's database, and then counted as an independent vote.

**Fix.** A member starts to break a tie only if its log reaches the others' newest snapshot, so that it builds its database itself.
Otherwise all answer 503, and it says that it is too far behind to decide.

**Open.** The cluster then needs an operator, because [nothing shows which of the two databases is intact](corrupt-database-beside-evicted-replica.md).
A [later fix](etcd-crash-lets-paused-replica-outvote.md) marks the copies.

**Test.** `test_replica_that_is_behind_the_log_does_not_vote_with_a_copy_of_a_damaged_database` in
`tests/storage/consensus/test_damaged_database.py`. Its last case, that the cluster serves, is an expected failure.

**Cost.** Availability in this case, in which 0.3.0 served, possibly from the corrupt database.
