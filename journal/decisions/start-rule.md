# The rule for starting without a quorum

## Problem

Five replicas: two are down while three save versions 5 to 12. Those three crash, and two return on old copies of their
disks. Release 0.1.0 started four replicas after 10 s and served version 4. When the intact replica arrived, all five
refused to serve. Its rule assumed at most one old disk, but the promise covers any minority.

The old test passed because it was given the same assumption: two damaged disks were tried only with nobody absent.

## The model

`tests/storage/consensus/recovery_model.py` knows the fault model and Raft's election rule, and calls the plan as a black box.
A disk has one of 12 states. Each replica decides from any subset of the others' reports, which covers every start order
and partition. Safety: no reachable set of started members can elect a log without the write. Liveness: from every
reachable set without a quorum, another member starts once all have reported.

| Rule | 3 replicas (148 cases) | 3, with full disks | 5 (1,908) | 7 (14,404) |
|---|---|---|---|---|
| 0.1.0 | 2 unsafe | 16 | 36 | Not run |
| 0.1.0 without its clause for one absent replica | 2 | 16 | 19 | Not run |
| New, but ignoring which replicas are starting | 0 | 8 | 0 | Not run |
| New | 0 | 0 | 0, also with full disks | 0, in 11 minutes |

So deleting the clause, the obvious fix, leaves three faults. They come from the model and were not run with processes.

- A full disk or an occupied port counted as a lost disk, although that disk can hold the only copy.
- The set of usable disks differs between views, so "logs are totally ordered" does not bound who starts. One older log
  starts while another's disk is full, and the other starts once it is freed.
- A continuous member with an older log starts in one view, and a restarted one with an older log in another.

## Options

| Option | Verdict |
|---|---|
| Always wait for every replica | Safe, but a crash of one etcd process would stop three replicas of which one is dead. The proof by a continuous majority stays |
| Start members with older logs with a very long election timeout | They need a second restart before they can ever lead. Not built |
| Report STARTING, plan again, and start only if the older logs that may be running have no quorum | Chosen. One more round of reports in a restart without a quorum |

The cost: five replicas of which one is dead no longer restart together without an operator. No rule can allow that,
because the dead replica and two old disks are a majority.

## The archive

The catch-up had the same assumption. It copied from 3 of 4 peers, of which one could be empty and two could have missed
the version. A peer now says whether it has caught up itself, and only such peers count, unless all were copied. The
test enumerates every state of 3, 5 and 7 replicas, and finds this condition necessary and sufficient.

## With processes

The sequence above now answers 503 on four replicas, and version 12 on all five once the intact one starts.
`benchmarks/consensus_soak.py`, 200 s each, side by side on five cores:

| Replicas | Seed | Episodes | Acknowledged writes lost | Time to ready: median, maximum |
|---|---|---|---|---|
| 3 | 12 | 34 | 0 of 3,250 | 2.5 s, 3.9 s |
| 5 | 11 | 31 | 0 of 4,209 | 3.0 s, 4.7 s |

## Not covered by the model

Both gaps were later shown to lose versions, and are closed outside the plan: see
[stopped learners](../bugs/consensus/stopped-learners-let-two-old-disks-lose-versions.md) and
[starting members](../bugs/consensus/starting-replica-reports-stale-log-and-loses-version.md).

- Membership changes. A replica that stops as a learner has left the voters, so its disk counts towards the damaged
  minority. With two such replicas of five, the head of the chain is committed by two of three voters.
- A starting member reports its log as it was before the start. If its coordinator is paused in that phase while the
  member acknowledges writes, and the other holders then return on old disks, the report understates its log.

A restart no longer waits for an [evicted](eviction.md) replica.
