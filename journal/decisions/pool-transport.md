# Names, reports and references on a pool's connections

The reports and the moves described here are superseded by the parts and backups in [scheduler.md](scheduler.md).

## Who holds a worker's name

A pool's processes share one token and choose their own names, so two can choose the same one, for example in
containers with equal host names. Both would get one allocation, and the leader would take them for one worker.

| Option | Outcome |
|---|---|
| The first connection keeps the name | A worker that restarts after a host failure waits 5 to 25 s for its old connections to time out |
| The last connection keeps it | Two live processes displace each other indefinitely, and the replicas disagree about the holder |
| The displaced process exits | systemd restarts it, and it then displaces the other |
| The process that started later keeps it (chosen) | Every hub picks the same one. A clock that is behind costs only the first option's wait |

The order later changed from wall clocks to [the processes' ages](../bugs/workers/clock-decides-which-process-keeps-name.md).
The first three were rejected by reasoning, not built. The displaced process keeps retrying and logs an error each time.

## Progress reports

A busy worker reports five times a second. Reports carry each split's summary once, so none may be dropped or overtaken,
and the uplink no longer replaces a queued message by a newer one. A relay holds reports for 50 ms instead, and sends
them before any submission.

[The hub benchmark](hub-throughput.md) with 1,000 workers and 3 rounds of 2 s, and every process on the same 2 cores. One run
each; the median and range of the leader's CPU time for a round of about 10,000 reports:

| Path | Leader's CPU, ms |
|---|---|
| Direct connections | 973 (908 to 1,009) |
| 4 relays that forward each report at once | 427 (403 to 444) |
| 4 relays that hold reports for 50 ms | 181 (180 to 204) |

The rounds' wall times were equal, 2.8 s. Sending 1,000 allocations of 20 splits took the leader 121 ms directly and
33 ms through relays.

## The reference in round 1

Round 1 names the reference but does not use it. Interleaving the blob's chunks with other messages would need a second
framing layer. Instead the hub sends the starting round's request first and the blob after it; in every other round the
blob comes first, so a missing blob is still detected when its request arrives. An allocation that is sent while the blob
is in transit still waits for it.

## What the relay no longer judges

It used to reject answers without an announcement, and repeated ones. With moving splits it cannot know whether a second
answer replaces a stale one. It now forwards a repeated answer, or one for an old allocation, by itself, where a
rejection invalidates no sum.

## Another release

Release 0.1.0 logs only the status of a failed handshake, but it logs the detail of a rejection. A hub therefore accepts
a connection on another version's path, sends one rejection with the field `shard` that 0.1.0 requires, and closes it.
