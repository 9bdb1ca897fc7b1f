# The fault harness

The promises concern what clients and workers observe, so the harness had to see all of their traffic, put a fault at
an exact point of a commit, and run in CI without root. Times are from a 32-core virtual machine shared with other jobs
(load average 50 to 150).

## Partitions

| Option | Assessment |
|---|---|
| A network namespace for each node | Not built. It has real packet loss and keepalive, but needs user namespaces, which some CI hosts forbid. Nodes would listen beyond loopback, so the recorder would also have to terminate TLS |
| A proxy for each pair of nodes, with a configuration file for each node | Not built. etcd stores one peer URL for each member. A replica also adopts the URL that a peer announces once the known one stops answering, so it would route around the partition |
| One proxy for each port, which asks the kernel who connected | Chosen. `sock_diag` gives the socket's inode, and `/proc/PID/fd` its owner |

The proxy closes its port while its node is dead. Otherwise followers would never get a refused connection, and the
fast failover path would go untested. It holds bytes instead of dropping packets, so a one-way partition delivers
requests and withholds their answers, which real packet loss rarely allows. The cost is that keepalive never fires.

## Stages of a commit

Holding traffic in the proxy cannot reach the stages around the transaction, which goes over a Unix socket. So the
launcher wraps five functions, and the leader sends itself SIGSTOP at the armed stage. The harness injects the fault
into whichever process it likes and then continues the leader. One mechanism thus serves every pair of stage and target.

Nodes are forked from a server that has done the imports. A replica listens about 0.3 s after its restart even under
this load, so restarts race with failure detection more than they would in a deployment.

## Disks

A small tmpfs would be a truly full disk, but needs a mount. `RLIMIT_FSIZE` of 0 makes the kernel fail every write of
the replica and of etcd, with EFBIG instead of ENOSPC. The launcher reports no free space meanwhile, and the logs go
through a pipe, which the limit does not affect.

## The second recomputation

The product's audit calls the function that computed the step, so it repeats that function's rounding errors. The
checker's version uses 60-digit decimals, determinants instead of their logarithms, Gaussian elimination and the
two-loop recursion. That difference is what found the P5 violation in `fault-findings.md`. The price is that the
formulas exist twice, and the second copy had to follow the first through several revisions.

## Mistakes in the harness

| Symptom | Cause | Change |
|---|---|---|
| The build without a fence passed | The condition on the previous version kept the log consistent: the deposed leader's commit won, and its successor resigned. No client could tell | The checker also reads the workers' traffic. A round that a later leader has opened must not be committed under an earlier epoch |
| "The worker did not receive the request", only behind relays | A relay that is not ready refuses the upgrade, and the client repeats it on the same connection. The proxy parsed the second HTTP request as frames | Frames are parsed only after status 101 |
| Paused nodes died of SIGHUP | The shell that had started the run exited, which orphaned a process group with stopped members | Each node has its own session |
| Step errors of 0.8 to 1 in 5 of 8 clusters | The recomputation missed that a round stops waiting once its last slow shard is excluded, and so took the wrong branch | It applies that rule |
| Few commits during a fault: 11 s for 14 versions with one follower paused | The operator chose replicas at random, and spent its time in timeouts | It avoids a replica whose last request failed |
| The build without a tag check stalled, and so committed nothing to catch | It answered stale submissions with rejections that carried the current tag | The broken build keeps the original tag in its rejections |
| A test hung for 18 minutes | The source changed under a running cluster, so every submission failed. The operator retried without a limit, and pytest's timeout did not end the test | Submitting and awaiting a retrain time out after 120 s |
| No fault outlasted a timeout | Faults lasted at most 4 s; a silent member is replaced after 10 s and a silent connection closed after 25 s | The long run has faults of 12 s and 27 s |

## Independent review of the changes to fault tests

A model that wrote none of these changes read their history. Changes made before a file's first commit left no diff, so
for those it judged the present code against the journal. The restored and added tests pass without a change to the product.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| Every worker fails | Unknown: the first version was never committed, and the one committed edit only merges two `with` statements | Holding the submissions is a valid way to fail in mid-round. But it checked for a new version at one instant, before the straggler timeout. It now checks again 2 s later |
| P3: the count of models with missing shards became a check of the second model | Partly: a worker that stalls for 2 s is rightly left out | Weaker, since the first model could omit a shard. Both are asserted now; 5 of 5 runs passed at load average 200 to 310 |
| P5: the late worker is paused at a stage | Yes, it depended on speed | As strict. However, the test had always ignored every `outcome` violation. Now only a baseline that fails at the round limit is exempt |
| The recomputation follows four changes of the formulas, and the rule for excluded shards | Yes | As strict: each is a branch or constant of the product, and the tolerance is still a relative 1e-9 |
| Fencing rule; frames after status 101; a session for each node; the broken build's tags; 120 s timeouts; long faults and a 30 s read timeout | Yes | As strict or stricter |
| The operator avoids a failing replica | No check had failed | Accepted. It sends fewer writes to that replica, but more commits meet each fault, and readers still poll it |
| Paused archive peer | Yes, it hid two leaks | Stricter on memory, but it dropped the check that the peer catches up. Restored as its own test |
| Orphan timeout of 2 s in two retention tests | Yes, the product's rule changed | As strict. A new test beside them had no assertion and no timeout, and now has both |
| `HTTPException` counts as a failed request; the audit's parallel threshold | Yes | As strict |
| Acceptance: rounds without a revert's copy; aliases resolved before ids are compared; absent shards from the commit before | Yes | As strict as the design allows |
| Acceptance: an alias may expire; four of five replicas may wait | The docs promised too much | Both narrow a promise. The wait is right: a new consensus test restarts a former member's disk beside an undetected old copy, where resuming would lose nine versions |
| Acceptance: worker and relay faults became shorter and rarer | No reason was recorded | Weaker: a fault was active 39% of the time instead of 61%. Restored |
| Acceptance: a stalled read excuses a skipped due time | Partly: an overloaded host is an outage | Weaker, since a hung leader would excuse itself. The excuse now also needs a load average above twice the core count |
| Acceptance: no upper bound on a late snapshot's submission | Yes, the bound cannot count from the due time | Weaker than needed. It is now one interval from the snapshot's completion, extended only by outages |
| Acceptance: determinantal retrains need not converge | Yes | Weaker: two retrains that failed with no round would have matched. Each must be published, or fail after exactly 12 rounds |
| Acceptance: the reverting client ignores an empty list of models | No reason was recorded | Weaker. An empty list or an error is a violation again |
| Acceptance: `l2` of 2e-6 in the queue scenario, twice | Yes: the gate was right, and the rule for older snapshots had changed | As strict on the queue. Accepting an older snapshot with other settings is not checked there |

With these changes, `python -m acceptance --seeds 1 --scenarios faults-3 faults-5 shards schedule` had 272 faults, 910
versions and no violation, in one run while the load average fell from 23 to 15.

## The test of the fence had two races

`test_checker_catches_broken_build[remove_fence]` failed in 1 of 12 runs here, and in 2 of 10 elsewhere.

| Race | Evidence | Change | Runs passed |
|---|---|---|---|
| The resumed leader learns of its successor, and cancels the commit before the request is sent | The log shows "leadership lost", and a later leader commits the round 2 s afterwards | The harness shields that one transaction from cancellation, and waits for etcd's answer instead of 2 s. It also pauses the third replica, which could take over | 19 of 20 |
| The leader is stopped in a revert, which also stores blobs but has no round for the checker to compare | The version that the deposed leader committed lies between two retrains | Stop at `STEP_COMPUTED` first, which only a round reaches | 40 of 40 |

I took the first race for the only one, until one of 20 runs failed. The unmodified product runs the same scenario, and so
now always has its fence tested.
