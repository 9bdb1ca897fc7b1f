# The exchanges of a failover

## Problem

A frozen leader cost 5.9 s on 200 machines in four sites. The target is 3 s until the workers have the next request.

## The sequence

A store operation is a round trip to etcd's leader plus one from there to a majority: 0.1 to 0.35 s.

| Step | Before | Now |
|---|---|---|
| The lease expires; the confirming read overlaps it | 2 s | 1.5 s |
| The election's transaction | 1 operation | 1 operation |
| Read the control state, the records, the input and the head | 4 operations, more if one waits for a shared read | Local reads |
| List the files | Storage | Unchanged |
| Assignment, inventory, then allocation and request | At least 1.5 round trips to the workers | Unchanged |

Local reads are current because etcd answers the election's transaction only after the local member has applied it, and
those keys are written only under the fence. The head is confirmed as before if the archive lags behind the local member.
Prefetching on the followers was the first idea; it would need a validating read, which is the whole cost.

Renewals stay 0.25 s apart, and a leader keeps its 0.5 s to renew after an election in etcd. The shorter lease thus only
lowers the longest tolerated pause of the whole process, from 1.75 to 1.25 s. `cluster up` keeps 2 s, because its
replicas share their cores with the workers.

## Measurements

`benchmarks/wide_area_faults.py`: 5 replicas and 6 workers behind proxies with round trips of 80 to 200 ms. The leader
and its etcd member are frozen. One run of 8 trials for each row, each with exactly one election for each trial.

| Version | Seconds until every worker has the request | Mean commit |
|---|---|---|
| Before | 3.32 (3.02-3.95) | 0.39 s |
| Local reads; etcd's leadership moves to the fastest member | 2.60 (2.27-2.90) | 0.36 s |
| And a lease of 1.5 s | 2.10 (1.83-2.34) | 0.32 s |

The benchmark does not reproduce the 5.9 s. That figure is the cost to a whole retrain, so it presumably includes the
listing and the repeated round, which are negligible here.

## Commits

A commit is three sequential round trips: the upload to a majority, the way to etcd's leader, and its majority. The
leader used to pass etcd's leadership to a random member, and now minimizes the last two. The gain above is within the
variation between runs (0.32 to 0.37 s with the same code). The fastest member is often in the leader's site, so the
loss of that site needs both elections.

Not built: moving the leader itself towards the majority. Delaying the remote candidates lengthens a failover, and a
later handover is a second one.

## Under load

With 32 busy loops on the benchmark's 4 cores, etcd itself lost its quorum, and the run failed its liveness check. That
load was not run with the earlier code.

With 8 busy loops for 70 s and two such clusters on those cores, one with each lease, neither had a needless election.
A frozen relay then cost 1.22 to 1.62 s (14 trials).
