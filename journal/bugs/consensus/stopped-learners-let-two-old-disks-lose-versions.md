# Two stopped learners let two old disks of five lose a version

**Found by** a model that wrote none of the code, testing replicas on real processes. [The start rule](../../decisions/start-rule.md) had listed it as a gap.

**Symptom.** Two of five replicas were killed as learners during ordinary restarts. A version was published, and the two replicas
that had committed it returned on old disks. All five became ready without the version, and its number was used again.

**Cause.** Each admission removes a voter. With three voters left, etcd commits on two disks, which is a minority of five. The
start rule assumes that a majority of the configured replicas stored every write.

**Fix.** Of N replicas, N - 1 voters still have the quorum of all N, and N - 2 do not. Before an admission would go below N - 1, it
adds a placeholder: a voter at a Unix socket that does not exist. A later admission removes it. etcd has no conditional membership
change, so two sponsors can still race below the limit. The store therefore counts the voters after each request and confirms
nothing if there are or just were too few, and etcd's leader adds the missing placeholder.

**Rejected on paper.**
- Refusing the second admission. A replica that died as a learner would keep every other restarted replica out for good.
- Adding a placeholder before every removal, which needs no lock. Six voters need four members, so one dead replica would stop the cluster.
- Having the peers' coordinators confirm each request. It adds a round trip between sites to every read.

**Tests.** `tests/storage/consensus/test_majority.py`: `test_two_of_five_confirm_nothing_after_two_others_stopped_as_learners`,
`test_voter_is_added_after_concurrent_removals` and `test_store_confirms_nothing_with_too_few_voters` fail without the fix.
`test_replica_rejoins_while_another_has_stopped_as_a_learner` guards the availability that the first option would have lost.

**Cost.** One more request to the local member for each confirmed read and write. With two of five replicas stopped as learners,
all three others are needed, where two used to suffice. Replicas of 0.3.0 cannot share a cluster with this release.
