# Leader election

Target: losing the leader adds at most 5 s (goal 3 s), and reads elsewhere fail for at most 2 s, also when etcd's leader
dies with it. The fence gives safety, so failure detection is free to be fast and sometimes wrong.

Figures are medians and ranges in seconds, from `benchmarks/consensus_failover.py`: the time from the fault to the
successor's first fenced write. Other jobs kept the 32-core machine at a load average of 30 to 180.

## Options, on loopback, after SIGKILL of the leader

| Design | etcd's leader survives | It dies too |
|---|---|---|
| Key bound to a 2 s etcd lease; time until the key is deleted, before any campaign (n=5) | 2.28 (2.11-2.45) | 3.53 (3.45-3.76) |
| Leader rewrites its key every 0.25 s; a follower replaces it after 2 s (n=10; measured by freezing both processes) | 1.99 (1.79-2.10) | 2.15 (1.84-2.66) |
| The same, and a refused connection ends the wait (n=10; chosen) | 0.36 (0.27-0.52) | 0.98 (0.74-1.14) |

A new etcd leader restarts every lease, so the two timeouts add up; with renewals in the key they overlap. etcd 3.4.23
can also revoke live leases after a pause. The first design is in `experiments/etcd_lease_failover.py`.

The fence compares the key's value, which renewals leave unchanged. A take-over compares its revision, so a follower that
was itself paused cannot depose a leader that has renewed meanwhile.

## With 200 ms round trips on every link

| Change | SIGKILL, etcd's leader dies too | Freeze, etcd's leader dies too |
|---|---|---|
| First version, election timeout 0.8 s (n=4) | 3.46 (3.13-3.50) | 5.61 (3.07-7.12) |
| Probe alongside the timeout; repeat a lost take-over without waiting again (n=8; n=3) | 2.64 (2.30-4.18) | 5.41 (4.18-5.79) |
| Election timeout 0.6 s (n=8) | 2.44 (2.19-3.16) | not run |
| Ignore late renewals (n=10) | 2.38 (2.18-4.71) | 3.22 (2.49-5.72) |

We first blamed split votes for the freeze case. etcd's log showed them, but also 2.5 s between etcd's election and ours.
At this distance a renewal is nearly always in flight, the new etcd leader commits it, and the followers took the dead
leader's renewal for a sign of life. Now only a renewal after a confirmed read counts.

The remaining tail is split votes. Two followers split if their timers expire within one one-way delay of each other,
which is about three times in ten here by calculation, and each split costs another timeout. etcd's randomization cannot
be narrowed or biased, and there is no call to start a campaign. **So at 200 ms the worst runs miss both targets**: 5.7 s
for the failover, and 5.0 s between successful reads (median 2.0 to 2.5 s, of which 0.4 s is a normal read).

At 80 ms the same two cases took 1.82 (1.47-3.02) and 2.22 (2.12-2.60), with read gaps of at most 2.35 s (n=10).

Not tried: moving etcd's leadership to the leading coordinator. It would save a round trip in every commit, but make every
leader failure the slow case.

## Needless elections

- A leader's event loop can be busy for seconds. Renewals therefore run on their own thread with their own connection.
  With renewals tied to the loop, the test that blocks it for 7 s fails; with the thread, it passes.
- While etcd elects, a live leader cannot renew. A follower first completes a read through the log, then waits a further
  quarter of the lease. The same read makes the timeout stretch when the disks are slow.
- All three replicas and their members on one core, for 60 s: with 32 busy loops on that core, no election and 0 of 135
  reads failed. With 128, no election was seen, but 14 of 21 reads timed out.

## Epochs

A counter would restart after a restore, and workers ignore lower epochs. The epoch is the greater of the previous one
plus one and the Unix time in milliseconds. Within one store the clock is irrelevant.
