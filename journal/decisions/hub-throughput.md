# The hub's cost per round

## Problem

The leader's own time per round should stay within 250 ms for 1,000 direct workers and 500 ms for 4,000 behind relays, at 400
features with TLS. A hub benchmark, which `benchmarks/leader_scale.py` has since replaced, isolated the hub with 16 KB
requests and 7 KB replies. All figures here come from a 32-core machine shared with other jobs (load average 10 to 140), so
only differences between alternating runs are meaningful.

The first version took 159 ms of CPU for 1,000 direct workers, and 92 ms for 4,000 behind 4 relays. `perf` showed 20% in
the kernel, 13% in OpenSSL, and, unexpectedly, 20% in Python's cycle collector.

## Attempts

Median CPU milliseconds of 25 rounds, in three alternating runs:

| Change | Runs | Worst round |
|---|---|---|
| None | 164, 162, 154 | 329 |
| Collector threshold 50,000 instead of 700 | 136, 116, 112 | 228 |
| Write inline when the socket is idle, bypassing the sender task | 127, 139, 106 | 313 |
| Both | 124, 108, 122 | 169 |

The threshold was kept, at 20,000 so that cyclic garbage is not held for long. The inline write was dropped: it adds
little to the threshold, and it works only by stepping aiohttp's coroutine by hand. The remaining cost is per
connection, and relays remove it.

## A broadcast blocked the event loop

Awaiting a send does not yield while the peer keeps reading. Sending a new 650 KB reference to 1,000 direct workers
therefore ran as one loop iteration, long enough to endanger the leader's lease.

| Yield | Hub CPU for the round | Longest loop stall |
|---|---|---|
| Never | 1.1 to 1.3 s | 1.3 s |
| After every chunk | 2.3 to 2.4 s | 0.14 to 0.18 s |
| After every 8 chunks (chosen) | 1.7 s | 0.9 to 1.2 s, but in a round of 4.7 s during which the hub had a third of a core |

## Reference delivery

Fetching the reference on demand would add a round trip between sites to the first round that uses it. Instead a client
reports the digest that it holds, and the hub sends the blob just ahead of a request that needs another. Pushing it
whenever the reported digest differs was rejected on paper: a stale and a current leader would displace each other's
blob indefinitely.
