# Standby paths to the leader

## Problem

On 200 machines a frozen relay cost a retrain 13 s. A worker had one path, left a relay after 4 s of silence, and then
needed handshakes. A stalled connection to a replica lasted for the 20 s of its heartbeat timeout. Repeating an answer
is not enough, because a worker whose request was lost has no answer to repeat.

## Detecting a stall

| Option | Verdict |
|---|---|
| Heartbeats every 0.25 s | Rejected on paper: 16,000 writes a second at 4,000 workers, on every replica, also when idle |
| Announce each request on the standby path | Rejected on paper: a second broadcast in every round, across sites |
| Receipts, only while a message is unconfirmed | Chosen. An idle connection costs nothing more |

A receiver sends its byte count in a pong within 0.25 s. A sender with unconfirmed bytes reports a stall after four
silent intervals. Any frame restarts the count, so a long transfer on a slow link is no stall. Treating any frame as a
receipt would be cheaper, but one that was in flight at the freeze would hide the loss of the request.

The client alone chooses its path. A hub that sees a stall only tells it so, over the standby path.

## Making a wrong suspicion harmless

- Nothing is closed. The client subscribes on the standby path, and follows the old one until the new one delivers.
- It returns when the leader has echoed a probe over the old path. The relay's own answer would not do: a relay whose
  upstream connection has stalled looks healthy from below.
- A relay withholds the request from a new subscriber until that echo, so the allocation comes first.
- 200 workers that fall back without the reference need 260 MB, or 4 s at 500 Mbit/s. A hub serves 16 of them at a time,
  and skips those that have returned. This limit is calculated, and was tested only with four workers.

The first version let a relay tell every worker without a subscription that its path had stalled. That moved all
workers to their standby relay at each assignment. A test of the bytes on a standby connection found it.

## Cost

[The hub benchmark](hub-throughput.md), TLS, replies after 1 s with progress reports, 4 cores of a busy machine. Medians of 6
rounds:

| | Hub CPU for a round | Round | Idle hub CPU | Hub memory |
|---|---|---|---|---|
| 1,000 direct, before (2 runs) | 546, 475 ms | 1,416, 1,418 ms | 5.4, 5.3% | 167, 166 MiB |
| 1,000 direct, after (2 runs) | 838, 756 ms | 1,416, 1,430 ms | 11.2, 10.0% | 220, 226 MiB |
| 1,600 behind 4 relays, before | 117 ms | 1,483 ms | 0.1% | 81 MiB |
| 1,600 behind 4 relays, after | 146 ms | 1,517 ms | 0.1% | 84 MiB |

The relayed workers had no direct fallback. With it, and one relay in a site, each replica holds an idle connection for
each worker, at about 5% of a core and 55 MiB for 1,000. 4,000 workers that start together failed to connect on these
cores both before and after, so that size was not measured. A handshake costs the hub 4 ms, which is why standby
handshakes are spread over 40 ms for each worker at the hub, unless the preferred path has failed.

## Result

`benchmarks/wide_area_faults.py --node relay`: from the freeze of a site's only relay until every worker has the next
request, 0.99 to 1.02 s in 8 trials, with 6 workers.
