# Leader election

The lease time and the failover sequence are superseded by [failover-exchanges.md](failover-exchanges.md).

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

## Against split votes

The leading machine is frozen, with 200 ms round trips and a load average of 50 to 140. The first five rows ran at the
same time, 20 trials each, and lose both leaders.

| Change, each by itself | Failover | Longest read gap |
|---|---|---|
| None: election timeout 0.6 s, 10 ticks | 2.87 (2.56-8.94) | 2.35 (1.69-8.18) |
| 40 ticks | 3.58 (2.59-7.51) | 2.70 (1.69-6.57) |
| Election timeout 0.4 s | 2.62 (2.43-9.37) | 1.65 (1.49-8.49) |
| Timeouts of 0.45, 0.7 and 0.95 s | 3.06 (2.65-4.76) | 2.31 (1.75-4.17) |
| Timeouts of 0.45, 1.05 and 1.65 s, whose random ranges hardly overlap | 3.82 (3.40-6.19) | 2.92 (2.32-5.16) |
| The leader moves etcd's leadership to another replica (n=15; chosen) | 2.63 (2.52-3.17) | 0.43 (0.42-0.69) |

Finer ticks cannot help, since the window for a split is the one-way delay and not a tick. We expected staggered timeouts
to remove splits for free. But a follower ignores vote requests until its own timeout has passed (`inLease` in Raft's
`Step`), so an election lasts at least the longer timeout. Staggering may shorten the tail, but 20 trials do not
establish that, and no setting brings the read gap under 2 s: even without a split it is about 1.7 s.

With the leaders on separate replicas, 15 trials each:

| Fault | 80 ms: failover, read gap | 200 ms: failover, read gap |
|---|---|---|
| SIGKILL of the leader | 0.64 (0.48-0.70), 0.19 (0.18-0.20) | 1.01 (0.89-1.56), 0.43 (0.42-0.81) |
| The leader's machine freezes | 2.27 (2.11-2.32), 0.19 (0.18-0.23) | 2.63 (2.52-3.17), 0.43 (0.42-0.69) |
| The machine of etcd's leader freezes | 1.43 (1.19-1.80), 1.09 (1.07-1.45) | 2.34 (2.08-6.06), 2.22 (1.60-4.37) |

Losing the leader now meets both targets. **The slow election has moved, not gone**: at 200 ms, the loss of the follower
that leads etcd still interrupts reads for more than 2 s. The two also coincide for up to one lease period after an
election, and a site that holds both replicas can fail as a whole.

The price is one more round trip in each of the leader's store requests, which by counting is about five on a retrain's
critical path. etcd drops proposals during a transfer, and an unknown outcome would end the term, so the transfer holds the
leader's write lock.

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

## Release 0.1.0's measurements

`python -m benchmarks.leader_failover` (commit `645a61e`, loopback, shared machine) loses the leader in the middle of a
retrain, 20 times for each row. The limits are 5 s added and a 2 s read outage. Median / 90th percentile / worst seconds:

| Fault | It also led etcd | Time added | Read outage on the other replicas |
|---|---|---|---|
| Killed | No | 0.22 / 0.46 / 0.53 | 0.05 / 0.09 / 0.15 |
| Killed | Yes | 1.00 / 1.25 / 1.48 | 0.93 / 1.22 / 1.25 |
| Paused | No | 1.99 / 2.12 / 2.38 | 0.07 / 0.11 / 0.17 |
| Paused | Yes | 2.06 / 2.77 / 2.82 | 0.94 / 1.22 / 1.24 |

At a load average of 141, two read outages lasted 2.1 and 2.5 s. `python -m benchmarks.consensus_failover
--round-trip-ms N --fault F --role R` adds delay between the replicas. Median (worst) seconds of 15 trials, until the
first write / of the read outage:

| Lost | 80 ms | 200 ms |
|---|---|---|
| The leader, killed | 0.64 (0.70) / 0.19 (0.20) | 1.01 (1.56) / 0.43 (0.81) |
| The leader, frozen | 2.27 (2.32) / 0.19 (0.23) | 2.63 (3.17) / 0.43 (0.69) |
| The follower that leads etcd, frozen | 1.43 (1.80) / 1.09 (1.45) | **2.34 (6.06) / 2.22 (4.37)** |
| Both roles at once (20 trials), which the leader avoids by moving etcd's | Not run | **2.87 (8.94) / 2.35 (8.18)** |

`python -m benchmarks.month_of_retrains --retrains 1080 --manifest-shards 200` runs 45 days of hourly retrains at speed:

| MiB after retrain | 270 | 540 | 900 | 1,080 |
|---|---|---|---|---|
| Replica | 56.0 | 58.4 | 60.5 | 60.7 |
| Worker | 63.5 | 63.5 | 63.2 | 63.5 |
| etcd's memory / database | 47 / 5.0 | 49 / 8.3 | 52 / 9.7 | 52 / 9.9 |
