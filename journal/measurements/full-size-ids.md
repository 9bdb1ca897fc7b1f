# An id model on 100 machines

## Question

Written before any machine was started.

Do 100 machines with 2 cores and 8 GB, in 4 sites, retrain 2 billion rows with 13 numeric and 26 id columns and 16M coefficients in 300 s warm,
and within 600 s when a tenth of them is lost, in at most 20 rounds warm and 30 cold? One [worker](../decisions/id-optimizer.md), one
[relay and the leader](../decisions/id-rounds.md) were measured separately on one machine. That cannot show what vectors of 64 MB cost between
distant sites, nor whether the certificate holds at `id_l2` = 1.5e-8. The loaded rows take over 300 GB of memory.

## Setup

`benchmarks/deployment` with `--features 13 --seed 13 --series main,rows=20000000,files=25,id_columns=26,racks=10,generated_hours=2`: 2 billion regional
rows in 2,500 files with 16.1M ids, each file on two machines and not in the page cache. 100 workers had 2 vCPUs and 8 GB. 5 replicas and 8 relays had
4 vCPUs and 16 GB. The 4 sites were 80 to 200 ms apart. Traffic was tunnelled on the machines' own cores, so the leader received about 150 MB/s at most,
and processors differed by up to a factor of 2. The kernels were compiled beforehand. Each row below is one run of the same cold hour.

| Commit and settings | Result |
|---|---|
| `9603f4f2`, defaults | No round in 135 s. The leader filled its 16 GB, lost its lease, and its machine stopped answering. A relay reached 9 GB |
| The same with `suspicion_factor = 30` | No round in over 3 minutes; stopped. The leader stayed near 4 GB |
| `fc307be8` with `suspicion_factor = 30`, and TCP send buffers of 32 MB instead of 4 MB on replicas and relays | Published after 40 rounds and 1,138 s, with coverage 1 |

**No target is met or shown.** The warm retrain was still in round 1 after 280 s, with no usable worker for 1,671 of its 2,500 files. Workers peaked at 7,724 of 8,009 MiB, so memory is the likely cause, but that is unconfirmed. The loss of a tenth of the workers was not run. The third run changed
the code and the buffers together, so their shares are unknown. `fc307be8` was not run with default settings.

## Round 1 congested the leader

A worker had loaded its rows and counted its keys after about 20 s. Its answer had about 85 MB.

1. **Relays forwarded supplements unsummed.** The leader moves splits to the faster workers, so most sent a second part, with tens of megabytes of keys.
   A relay had sent up to 1.5 GB after 60 s, with its workers' reports queued behind that. Relays now sum id supplements that are not speculative,
   and form the next sum only once the previous one is written. Each then sent 0.4 to 0.8 GB.
2. **Workers left their busy relays.** A missed heartbeat took 1.5 s, whatever `suspicion_factor`. It now takes at least that factor in seconds.
3. **Each change of path repeats the answers,** and a relay that changes its path discards its sums. With the defaults, 7 of 8 relays and most workers had changed
   paths after 45 s, and about 100 connections uploaded to the leader at once. Nothing bounds the bytes that it is receiving. **This is not fixed:**
   the stall timeout of 1 s ignores `transfer_seconds`.

`benchmarks.id_relay` could not show this: its workers answer once, and it sets `suspicion_factor` to 10.

## The optimizer needs more rounds at this size

The same generator took 14 rounds cold and 10 or 11 warm with 1.2M rows and 414,000 ids, and 15 and 9 with 240,000 rows. The bound below is the certificate's
`‖g‖² / (2 λ objective)` at the accepted point, from the leader's stored gradients, for the heads and for the other ids. It must fall to 1e-6.

| Round | Objective | Heads | Other ids |
|---|---|---|---|
| 2 | 0.135381854 | 1e4 | 3e2 |
| 11 | 0.112741741 | 2e2 | 4 |
| 20 | 0.112375303 | 2 | 1e-2 |
| 24 | 0.112360999 | 7e-2 | 6e-4 |
| 30 | 0.112360848 | 1e-3 | 2e-5 |

- **Steps overshoot.** Those of rounds 5, 10, 12, 15 and 28, at least, were rejected. The parabola put the minimum at 0.24 to 0.47 of those steps, even at the end, where the objective is quadratic.
  So the preconditioner underestimates some curvature by over 2 times, also with a coarse Hessian of all rows. The cause was not found.
- **Each rejection is expensive.** It discards the L-BFGS pairs, and from the second on, the next round sums the coarse Hessian of every row: 30 s on a worker instead of 4.
- **The certificate lags.** From round 25 on, the objective was within 1e-6 of its last value. The allowance for float32 sums, 1e-13, is no obstacle.

| Round | Seconds until all answers | Received by the leader |
|---|---|---|
| 1: load, and count the keys | 56, then 9 to commit | 4.2 GB |
| 2: the structure | 48 | 2.6 GB |
| With a sampled coarse Hessian | 21 to 36 | 1.2 to 1.7 GB |
| With the coarse Hessian of every row | 53 to 68 | 3.6 to 6.0 GB |
| Plain | 11 to 16 | 0.6 to 0.8 GB |

**A projection** for a warm retrain with the 10 rounds of the small run, of which 2 have a sampled coarse Hessian and 6 are plain, is 260 s if no step is rejected.
The cold hour makes that round count unlikely.

## The independent check

`id_gaps` sums the float64 gradient on each machine and bounds the gap to second order. On loopback, its bounds of three models, 4.8e-7, 2.2e-7 and 4.1e-8, agreed with
their certificates to the one digit that `report` prints. Two machines stopped answering during the large model's check, so its gap rests on its own certificate.
