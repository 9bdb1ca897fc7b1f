# Detecting dead peers without dropping live ones

The short timeout on a worker's link to its relay is superseded by [standby-paths.md](standby-paths.md).

## Problem

A dead host should be noticed within seconds, since a round may be waiting for its shard. One short ping timeout also
drops busy workers, overloaded replicas and flows on a congested link, and each reconnection costs a replica about 4 ms
of TLS handshake (4.2 to 5.4 s for 1,000 workers), which overloads it further.

## Design

Three mechanisms, one for each kind of failure:

- The kernel (keepalive and `TCP_USER_TIMEOUT`) detects an unreachable host. The peer's kernel answers however busy its
  process is, and no process wakes up for it.
- Heartbeats every 5 s, with a 20 s timeout, detect a stopped process. They can be slow: a stopped leader is replaced
  by an election, and workers follow the higher epoch without closing anything.
- Only a worker's link to its relay has a short timeout (3 to 4 s), since nothing else routes around a stopped relay.

Silence is counted in timer firings, so a process that was itself paused does not expire all its peers when it resumes.

## The first version dropped live connections

Test: 100 workers each upload a 322 KB Hessian at once, with TLS, over a loopback interface in a private network
namespace, shaped by `tbf rate 10mbit` with a queue of 1 s or 100 ms. The ideal time is about 28 s. netem was not
available, so there was no added delay or random loss. One run for each row, except the first (4 runs).

| Chunk size | Kernel timeout | False disconnections, 1 s queue | 100 ms queue |
|---|---|---|---|
| 128 KiB | 6 s | 9 to 14 | 32 to 52 |
| 128 KiB | 10 s | 9 | 27 |
| 128 KiB | 60 s | 13 | 13 |
| 128 KiB | 6 s, 60 s during large messages | 14 | 17 |
| 32 KiB | 6 s | 5 | 41 |
| 16 KiB | 6 s | 4 | 33 |
| 16 KiB | 60 s | 1 | 0 |
| 32 KiB | 6 s, 60 s during large messages | 1 | 0 |
| 16 KiB | 6 s, 60 s during large messages | 0 | 0 |

The first guess was that the kernel timeout alone was too short, but 13 disconnections remained at 60 s. Counting
heartbeat expiries showed the second cause: at 12 KB/s per flow, an unlucky flow needs over 20 s for one 128 KiB chunk,
and only complete frames count as activity. Both changes were needed.

## Choice

Chunks of 16,000 bytes, and a kernel timeout of 5 s that is raised for a minute by any chunked message. In two runs
with idle connections to a second replica on the same link, there was no false disconnection on either. With the
interface taken down, both ends noticed after 9.2 to 10.5 s, and all workers were back 2.4 to 3.0 s after it came up.

That is twice the kernel timeout, which was not foreseen: a heartbeat sent into the dead link starts the timeout again.
Small chunks raised the hub's CPU time for a direct pooled round of 1,000 workers from a median of 0.68 s to 0.83 s
(5 rounds each, overlapping ranges).

## Under overload

With 1,000 worker processes behind 4 relays, on 32 cores at a load average of 100 to 200, the only links to a relay
that closed during 8 retrains were those of the relay that was killed and the one that was stopped. The short timeout
has a price: those idle workers used 0.6 cores in total for their heartbeats. Slowing the heartbeats between retrains
was rejected, because a relay that hung while idle would then delay the next retrain by 20 s.

## A relay that reaches only followers

Such a relay looked healthy and kept its site absent. The leader's handover covers this only when the retrain is delayed,
so a site with under 10% of the data was left out of every model.

Releasing the workers whenever no connected replica leads would also do so in each election, and add a site's TLS
handshakes to the failover. The relay therefore asks the followers' `/healthz` whether they have just seen a lease
renewal, which a dead leader does not produce. It asks only while it has no assignment and lacks a link.
