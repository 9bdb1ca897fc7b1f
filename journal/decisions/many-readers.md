# 10,000 readers

## Problem

Each client polled the first URL every second, because a poll's timeout was its only sign of a frozen replica. Each poll confirmed the head twice,
and woke for every commit. Even with polls of 60 s on all three replicas, 10,000 TLS readers that arrived at 700 a second made a retrain end in `UnavailableError`.

## Decision

- **Liveness is separate from the poll.** A poll lasts 100 to 300 s, and the replica writes `100 Continue` to it after a confirmation every 1.5 s.
  `http.client` skips that status, and its timeout limits each silence. The request is an option of `Connection`, which an HTTP proxy
  should remove, and the client holds a poll only after the replica has acknowledged it. No real proxy was tried.
- **One task answers all waiters** after one confirmation, 2,000 in each iteration of the event loop. It confirms again after a change,
  because the read that found the change may have started before a waiter arrived, and P4 bounds the lag. The body is the stored JSON, and `Last-Modified` is cached.
- **A client polls a random replica, and leaves the leader once for each epoch.** Other requests keep the order of the URLs.
- **The listener accepts 8 connections in each iteration**, and drops those that their client has closed.

Not built: polls of 2 s, which also meet the 5 s but are 5,000 requests a second; TCP keepalive, which the kernel of a frozen process answers;
an event stream, a second protocol with the same heartbeats; asking the leader for its followers, a request on the node that should have none.

## Measurements

`python -m benchmarks.many_readers`. Three replicas, two workers and both reader processes shared 4 cores of a 32-core machine with a load of 20 to 50.
Retrains have 100,000 x 400 rows. No reader missed a model.

| Run | Publications | Delay at the 99th percentile | Median retrain, without and with readers | Failed requests |
|---|---|---|---|---|
| 1 | 3 | 0.75 to 0.94 s | 0.76, 0.84 s | 0 |
| 2 | 9 | 0.96 to 1.68 s | 1.21, 1.31 s | 124 |
| 3, ended by its time limit | 6 | 0.97 to 1.44 s | 1.22, 1.18 s | 701 |
| 4 | 3 | 1.27 to 1.45 s | 1.40, 1.57 s | 0 |

**The target of 1 s is missed**, and that of 10% is within the noise. In an instrumented run, each follower had answered its 5,000 readers 0.23 to
0.33 s after it had the commit. The rest is the commit and the reader processes, in shares that were not measured. In one run, heartbeats to 5,000 readers took 0.1 core.

When a follower was killed at the start of a retrain, that retrain took 5.5 to 10.5 s, and the 99th percentile was 6 to 17 s. In the slowest run, the 5,000 readers
took 35 s to reconnect. The leader stayed the same.

## Wrong guesses

- Held polls and the paced listener would stop the collapse at 700 new connections a second. They did not: the reader processes were saturated, and timed out in
  their own handshakes. At 350 a second nothing failed, so the benchmark limits its concurrent handshakes. The listener's gain by itself is not measured.
- The readers' garbage collector caused the tail. It is off in runs 3 and 4, with no clear gain.
- One random choice spreads the clients. After two faults, freezing a third replica delayed no follower: those that had left never returned. They now choose again every 5 to 15 minutes.

## On an idle machine

One run on 4 cores gave a 99th percentile of 0.52 to 0.61 s, and retrains of 0.66 to 0.83 s against 0.76 to 0.96 s without readers. After a follower's kill,
the last reader had the model 6.0 s after its commit. TLS handshakes were 69% of the surviving follower's profile samples and 52% of the leader's.
Followers now name the leader, so that a failover tries it last. That gain is not measured.
