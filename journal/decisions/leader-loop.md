# The leader loop

Partly superseded: [the control state machine](control-state-machine.md) is the only writer of the queue, which is [stored under the archive's head](documents-under-the-head.md).

Measurements: one 32-core virtual machine shared with other jobs (load average 38 to 90), loopback, etcd 3.4.23.

## Who writes

Any replica must accept a retrain, and a round's version must be saved together with its retrain's state.

| Option | Assessment |
|---|---|
| Every replica writes the queue by compare-and-swap | Not built. A submission that supersedes the active retrain races with that retrain's commit, so each commit needs a second condition and a retry path, after its blobs are already replicated |
| Only the leader writes, and followers forward | Chosen. One lock orders commits, submissions, reverts and the schedule, and the fence is the only condition. The cost: a write waits during an election |

A forwarded request carries the leader's epoch. Without it, a request that lay in a paused leader's socket could run
after that replica had been elected again, long after the follower had repeated it elsewhere.

## Failed writes end the term

The first plan was to retry a failed commit within the term. But a write that timed out can still be applied later, and
the leader's copy of the queue is then wrong in a way that no read rules out. A new epoch does rule it out. So every
failed write resigns, and recovery is the same code as a failover. With a single replica this costs one lease period.

The exception is an error that is not about storage, such as a commit that cannot be encoded. It would recur in every
term, so the leader reloads the queue and fails the retrain instead.

Retrain time with the leader lost after round 1 (3 replicas, 8 shards of 100,000 x 40, 5 rounds, 8 runs each):

| Fault | Fastest | Median | Slowest |
|---|---|---|---|
| None | 0.44 s | 0.49 s | 0.55 s |
| SIGKILL of the replica and its etcd member | 0.79 s | 1.99 s | 2.48 s |
| SIGSTOP of both | 2.92 s | 3.15 s | 3.39 s |

In the failovers whose logs were read, the next round was saved 40 to 250 ms after the election. The rest is failure detection.

## The next request overlaps the commit

With small shards, the median round was 8 ms of gathering, 9 ms of combining and 18 ms of committing (3 replicas), and
the workers were idle during the commit. Between sites a commit is at least two round trips.

The leader now sends round n + 1's request as soon as round n is combined, and saves round n meanwhile.

- P1: if round n is not saved, the term or the retrain ends, and the answers to n + 1 carry a tag that is rejected.
- P2: round n + 1 is closed only after round n is saved, and nothing is acknowledged earlier than before.
- P4: only workers see the unsaved model. Readers see the version log.

Seconds per round, as retrain time over rounds (3 replicas, 8 shards of 50,000 x 100; median and worst of 8 retrains;
the two builds run alternately):

| Pair | Save, then send | Send, then save |
|---|---|---|
| 1 | 0.094 (0.106) | 0.058 (0.132) |
| 2 | 0.077 (0.079) | 0.068 (0.072) |
| 3 | 0.078 (0.081) | 0.070 (0.076) |

The first pair ran under the heaviest outside load, so 10% is the figure to trust. The gain between sites was not
measured.

## Writes and messages left off the critical path

- `running` and `delayed` are never stored. They come from the leader's live view, which saves a transaction before the
  first round and one for each change of reason.
- Closing a round sends nothing. The next request supersedes the old one, and a late answer is rejected by its tag.

## A wrong guess

`POST /v1/retrains` took 44 to 50 ms in six consecutive runs, which looked like the 40 ms of a delayed TCP
acknowledgement. Building the manifest took 2 ms. Repeated a minute later, the request took 13 to 26 ms with and without
an inline manifest, with no change to the code: it had been the machine's load.
