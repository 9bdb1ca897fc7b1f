# A Raft election during a growth stopped the surviving voters

A model found it by repeating the fault tests on busy cores. `crash_during_growth` failed once: the cluster stayed without a quorum for as long as the killed replica was dead. Nothing was lost.

**Cause.** After the change from three replicas to four, the added replica waits for its admission, and etcd still has three voters. The third one led Raft, and died.
During their election the other two had no Raft leader, and were fewer than a majority of four, so `must_stop_for_restart` took the waiting replica for a restart of the cluster.
Both stopped their members, and their disks could not prove that they were current without the dead replica's report.

**Fix.** Members that are a majority of etcd's voters stop only if that condition has lasted for `unresponsive_member`. A minority stops at once, as before.

**Test.** `tests/storage/consensus/test_restart_condition.py`. With real processes and Raft's leadership moved to the replica that is killed, the two members stopped in 2 of 5 runs before the fix, and in 0 of 5 after it.

**Cost.** While etcd has fewer voters than the cluster has replicas, such members that elect no leader stop 10 s later by default. That was not measured.
