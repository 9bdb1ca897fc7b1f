# What the fault suite found

Runs on a 32-core virtual machine shared with other jobs (load average 50 to 210), loopback, etcd 3.4.23. The harness's
own mistakes are in `fault-harness.md`.

## Steps of rounding noise violated P5

While a shard was absent, the optimizer kept stepping, because it could not verify convergence without that shard. The
steps shrank until they were the rounding error of the gradient. `audit` passed, since it repeats the same roundings.
The 60-digit recomputation did not agree:

| Estimated gap of the round | Largest entries of the step | Relative error |
|---|---|---|
| 8.8e-15 | 1e-7 | 1.3e-10 |
| 8.2e-19 | 2e-9 | 5.0e-9 |
| 5.3e-23 | 1e-11 | 3.0e-7 |

The noise also spread. Such steps became secant pairs, and three rounds later an ordinary step of 6e-5 had the error
1.2e-9. The models were right throughout (their relative error stayed below 2e-13), but P5 is about the step.

| Option | Assessment |
|---|---|
| Measure the error against the model, or add an absolute tolerance | Rejected: it weakens the promise |
| Carry gradients in more than 64 bits | Not built: more state, to compute steps that gain nothing |
| Hold the point once the decrement is below 1e-13 of the loss and shards are missing | Chosen. The late shard can then verify that point |

Before the change, 3 of the 9 clusters of seed 2 that had finished violated P5. After it, the same seed's 16 clusters
passed, and the largest error in 11,431 rounds was 7.9e-11.

## A leader without workers kept its lease

The seeded runs check liveness only after healing, so they could not see this. A separate probe held each of 44 faults
of one replica until 14 more versions appeared. In 41 they did, with the fault still in place. In the other three the
leader was cut off from the workers and relays but not from its peers (both ways, and each one way): no version
appeared in 30 s, although every worker was connected to the other two replicas.

| Option | Assessment |
|---|---|
| Resign whenever a retrain is delayed | Rejected: when the workers really are down, the replicas would hand over without end |
| Resign if a ready peer reaches more shards in three probes, a second apart, of a delayed retrain | Chosen. The best-connected replica never resigns, and the probes cost nothing while rounds commit |

The retrain now finishes 26 s after the cut. Of that, 3 s are the probes, and nearly all the rest is the heartbeat
timeout, since the harness's proxy defeats TCP keepalive. A leader that loses less than 10% of the data is not delayed,
so it stays, and publishes a model that declares those shards missing.

The same probe showed that a leader whose peers' HTTP ports are silent, while etcd works, takes the transfer timeout of
10 s to resign. That was left alone: a shorter timeout would fail large records on slow links.

## What did not fail

No run lost a version, served a stale or unknown one, counted a wrong contribution, committed below 90%, published a
model off its optimum, or needed an operator.

| Run | Faults | Result |
|---|---|---|
| Seed 1, 8 of 32 clusters, faults of at most 4 s | 248 | The P5 violation in one cluster, and the recomputation's own wrong branch |
| Seed 1, 16 further clusters | 496 | Passed. The largest step error was 3.3e-10, from the same cause |
| Seed 2, with long faults; stopped after 9 of 16 clusters | 550 | The P5 violation, in 3 clusters |
| Seed 2, after both fixes | 992 | Passed |
| Seed 1, after both fixes | 992 | Passed. The largest step error was 6.8e-11 |
| Seed 3, 4 of 16 clusters, after later changes to the kernels and the optimizer | 248 | Passed. A first attempt was cut short when the machine's own disk filled |

## Losing the leader

`python -m benchmarks.leader_failover`: 3 replicas, default timeouts, a cold retrain of about 0.5 s, 20 trials for each
row, the four rows at the same time, load average 42 to 48. Seconds: median (minimum to maximum).

| Fault of the leader and its member | Its member led etcd | Added to the retrain | Longest read gap on the others |
|---|---|---|---|
| SIGKILL | No | 0.22 (0.02 to 0.53) | 0.05 (0.03 to 0.15) |
| SIGKILL | Yes | 1.00 (0.76 to 1.48) | 0.93 (0.62 to 1.25) |
| SIGSTOP | No | 1.99 (1.79 to 2.38) | 0.07 (0.03 to 0.17) |
| SIGSTOP | Yes | 2.06 (1.73 to 2.82) | 0.94 (0.63 to 1.24) |

A first run of two trials, at load average 141, had read gaps of 2.06 s and 2.53 s for the second row, above the target
of 2 s. The target holds on a machine that is busy, but not on one that is oversubscribed fourfold.
