# When a relay sends its batch

## Problem

A pooled round should send about one Hessian per relay between sites, which means waiting for the whole site. But a
reply that waits in a relay cannot count towards the 90% coverage, and if it waits too long the round closes without it.

## Options

Simulated with the real `RoundAggregator`: 250 workers whose replies take 3 s with a log-normal spread, mean of 30
draws. Each cell gives the sums sent, and the seconds by which the site's 90% point was delayed.

| Rule | 3% spread | 10% | 30% | 3% and one 60 s straggler |
|---|---|---|---|---|
| Every 5 ms | 60, 0.00 | 122, 0.00 | 181, 0.00 | 61, 0.00 |
| After 50 ms of quiet | 1.7, 0.14 | 5.0, 0.25 | 20, 0.11 | 2.4, 0.18 |
| Quiet for 10% of the round's age; longest wait 30% of it | 1.0, 0.14 | 3.0, 0.42 | 8.1, 0.61 | 2.0, 0.40 |
| The same, longest wait 50% | 1.0, 0.14 | 2.2, 0.35 | 6.8, 0.61 | 2.0, 0.40 |
| The same, longest wait 100% | 1.0, 0.13 | 1.2, 0.54 | 5.3, 1.14 | 2.0, 0.39 |

## Choice

The third rule. The leader keeps a round open for half its age after the minimum coverage, so a longest wait of 50% or
more could make a small site miss a round that it had answered in time. Three sums instead of one cost 1.3 MB at 400
features, against 80 MB without a relay. With real relays (1,000 workers, 4 relays, 10% spread) the leader received 11
or 12 Hessians, as the simulation predicts. Batches without Hessians save only per-message overhead and wait 5 ms at most.

## Related decisions

- A running sum would need less memory, but a shard could leave it only by subtraction, which is inexact. The relay
  keeps the individual Hessians and adds them in shard order.
- A standby's reply is held back and replaces the primary's only if that is rejected. In a second sum it would always
  be a duplicate, and would have every late reply in that sum rejected with it.
- The relay stores no announcements. After a failover it repeats the assignment and the workers answer again, the
  same path as for a direct reconnection.
- A worker uses one relay at a time; two would put every shard in overlapping sums.

On 200 workers with 2 relays, 3 replicas and TLS, a pooled retrain took 0.9 s undisturbed, 2.9 s with a relay killed and
5.7 s with a relay stopped (one run each). All had full coverage and passed the audit.
