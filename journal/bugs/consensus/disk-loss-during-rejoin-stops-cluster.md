# A disk that is lost while another replica rejoins stops the cluster

**Found by** a model that wrote none of the code, testing recovery. One of three replicas restarted, and a second lost its disk while the first was a
learner. That takes about a second, or 12 to 20 s at a round trip of 190 ms. Every replica then answers 503, also with `--force-recovery`.
The reason says that more replicas with data are needed, for which the manual prescribes a rebuild from a surviving directory.

**Cause.** A restarted disk may be an old copy, so its member is replaced by a learner. Until its promotion there are two voters, and etcd needs both.

**Options, none built.**

| Option | Why not |
|---|---|
| Start the remaining voter with `--force-new-cluster` | etcd then discards the entries above its commit index. The lost voter may have confirmed one of them as the leader |
| Keep the restarted replica's data | Its member has been removed, so it has no vote |
| Start an empty member under the lost one's id | etcd refuses a member that has run before, so this needs a forged log |
| Let a restarted member vote at once | That is the [rollback](../../decisions/replica-recovery.md) which the rejoin prevents |

**Test.** `test_cluster_restarts_if_a_disk_is_lost_while_another_replica_is_a_learner` in `tests/storage/consensus/test_planning.py` is an expected failure.

**Closed** by [eviction](../../decisions/eviction.md): the lost voter starts from an empty log under its former id. The test now passes, and has a namesake with processes in `tests/storage/consensus/test_eviction.py`.
