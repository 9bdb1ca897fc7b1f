# Receivers pull long messages

## The problem

On 100 machines, a model with 16 million ids saved one round in 600 s. The workers had computed it in 20 s, and then sent 91 GB.
The scheduler could not tell "computed and queued" from "not computed". Every timeout guessed a rate (25 MB/s, 200 kB/s), and each remedy
(a speculative task, a repeat, another path) sent another whole answer into the same queue.

## The reproduction

`python -m benchmarks.id_transfers --scale 0.125` has 4 sites of 25 real sessions, 8 relays and the real scheduler. Proxies give each receiver a
shared rate and each connection a window. Sizes and rates are both an eighth of the real ones. All runs shared 14 cores with other work.

Overload alone did not make the old transport collapse. It was metastable, and needed a trigger:

| Old transport, one run each | Seconds of each round | Limit | Answers sent by a worker, mean | Answers received by the leader |
|---|---|---|---|---|
| No trigger | 49, 29, 29 | 20, 16, 16 | 1.0 | 16 to 19 |
| A window of 1 MB instead of 2.2 | 82, 57 | 20, 16 | 1.0, 2.0 | 15, 23 |
| The relays pause for 2 s in each round (the default) | 47, 39, 42 | 22, 18, 18 | 1.3, 1.4, 1.9 | 37, 59, 64 |
| The same, and a tenth of the workers up to 4 times slower | 55, 52, 61 | 40, 36, 36 | 1.0, 2.2, 1.1 | 26, 106, 49 |
| Round 2 of the benchmark's first version | not within 84 | 9 | 3.8, in 383 parts | 254 |

The last row is the only one that did not end, and it was an accident: that version mixed parts with and without a Hessian in one sum, so the leader
rejected several workers and repeated their splits. The scale hides the real trigger, because it also divides the relays' own pauses by eight.

## Decisions

**Offers and pulls.** A message of over 128 KiB is offered on the control connection, and its receiver pulls the chunks over data connections.
Only the receiver knows whether it has granted credit, so only it judges a transfer. The leader merges its own pulls and its relays' reports into
one set of parts in transit, whose splits are not repeated.

**One request for a payload, not one for each chunk.** The receiver has reserved the whole payload anyway, and TCP does the flow control. After the loss of a
data connection nobody knows which chunks were in it, so both ends start a new generation, and the receiver sends its bitmap again.

**The budget admits one payload of each site and size beyond its limit.** A strict limit lets one slow site block the others.

**Standing credit of 4 MiB.** A dense round's Hessian, and a reference that has just been computed, are pushed behind their offer. Sending those on the control
connection would have saved a handshake, but at 45 kB/s a report would wait 15 s behind a Hessian.

**A worker's lateness counts from when it has the vectors,** relative to its site. Relays forward each chunk as it arrives.

**Long speculative parts use only idle links,** and at most 8 are in flight. A late worker thus gets as much extra time as the others' transfers take.
One part for a group of splits was planned, and not built: it would have to count at once, which voids the late primary's part and its relay's sum,
and the cache's reserve holds only two streamed splits.

**Timeouts grow by 0.3 of the round's age,** up to 7 s. A part on two paths voids the sum that arrives second, and the relay must pull all its workers again.
New connections are cheap, so those are still tried after 1 s if the sender's control messages arrive.

**The replicas' uploads are striped** over 8 requests from 16 MiB on. A payload would have needed a control connection between replicas.

## Each change's own gain

All rows have the default workload unless they say otherwise. One run each, of three rounds.

| Change | Without it | With it |
|---|---|---|
| Everything, with the relays' pauses | 47, 39, 42 s | 25, 18, 20 s; limit 22, 18, 18 |
| Everything, with stragglers too | 55, 52, 61 s | 39, 34, 31 s; 1.24, 1.15 and 1.01 answers for each worker |
| 8 data connections instead of 1 | 50, 30, 29 s | 25, 18, 20 s |
| Speculation only on idle links (3 s of computing, no pauses) | Round 1: 55 s, 261 parts | 18.5 s, 100 parts |
| Timeouts that grow with the round | Round 1: 34 s, 1.9 answers for each worker | 25 s, 1.0 |
| Striped uploads: 128 MB at 80 ms, three alternating runs | 5.0, 4.9, 4.9 s | 0.9, 0.9, 0.8 s |
| Remainders of one byte: a sum of 13 simulated workers | 5.6 bytes for each id | 4.2 |
| Freed heap is kept: page faults while 240 MB are encoded, copied and decoded | 16,000 to 46,000 | Under 400 after the first time |

The kept heap gained no time on the development machine (10.6 and 10.1 CPU seconds on the leader), whose page faults are cheap. Forwarding chunks early
and the chunk size of 256 KiB were not measured by themselves. At `--scale 1` with 20 workers, a round took 14.2 s against a limit of 14.1, and a relay's peak was 1.4 GB.

Three runs of each transport, with limits of 22, 18 and 18 s:

| Transport | Seconds of each round | Answers sent by a worker, mean | Answers received by the leader |
|---|---|---|---|
| Old | 47, 39, 42 | 1.3, 1.4, 1.9 | 37, 59, 64 |
| New, at an earlier commit | 25, 18, 20 | 1.0 | 16 to 18 |
| Old | 48, 47, 69 | 1.2, 1.6, 4.2 | 36, 86, 208 |
| New | 30, 17, 18 | 1.0 | 12 to 15 |
| Old | 52, 39, 38 | 1.2, 1.6, 1.7 | 28, 78, 79 |
| New | 28, 19, 20 | 1.0 | 12 to 15 |

The leader's peak fell from 0.7 to 1.2 GB to 0.6, and a relay's from 0.6 to 0.7 GB to 0.4.

Dense retrains, with `benchmarks.leader_load --round-trip-ms 120` on two cores, alternately:

| Median of the warm retrains | Before | After |
|---|---|---|
| 32 workers, pooled | 6.0, 5.7, 5.6 s | 5.9, 5.8, 6.0 s |
| 200 workers | 6.7, 6.4 s | 7.0, 6.5 s |
| 200 workers, the first retrain, data connections on demand | 8.3, 9.3 s | 10.1, 12.2 s |
| The same, opened while the worker is idle | 8.7, 9.7 s | 10.0, 9.5 s |

## On 113 machines

The first version did not collapse, and published the model in 667 s and 26 rounds. But a steady round took 21 to 26 s, and the peaks were far above the
receive budget: 6.7 GB on a relay and 5.4 GB on the leader. The fixes below came after that run.

- Only distant relays had 8 connections, and a busy leader serves each connection in turn. Its own site's relays therefore got an eighth of the others' rate. One counted as slow
  for 5 minutes, so the other received 25 answers, in 11 s. Now every relay has 8, a transfer that will soon end is not slow, and the mark lasts a minute.
- The leader received 8 sums of 248 MB at 160 MB/s on one thread. Page faults had 28% of the GIL, hence the kept heap and the shorter remainders.
- The round's own vectors, on their way to four replicas, delayed the next request's. The save now waits for those.

**What stands in the way.** One thread moves about 450 MB/s through TLS on loopback, and 200 to 300 MB/s on those machines. A relay receives 1.2 GB in a round, and the leader about 1.5.
Only fewer bytes at each of them help: one sum for each site, or a reduce-scatter among a site's workers. Both need connections that no node accepts today.
Sums that stream by range of keys would overlap those two hops, and were not built either.

## Wrong guesses and bugs

- "With parts in transit, nothing causes speculation." The old allowance of 25 MB/s had also hidden every pause of a computing worker. Without it, one second of silence started long parts.
- "A connection that has been aborted sends nothing more." Its task still took one chunk of the next generation, so a payload that lacked one chunk never completed.
  The short fault tests passed; the long run with cut and stalled transfers found it within a minute.
- A pull's callbacks referred to the pull, so every replaced vector stayed in memory until a full garbage collection.
- The handshake's duration was used to tell distant peers from near ones. That caused the unfairness above, and a loaded machine looked distant.
