# Coverage and exclusion with splits

[scheduler.md](scheduler.md) has since replaced moves, and a minor share of the data now has a [shorter timeout](../../docs/training.md#slow-and-missing-data).

0.1.0 estimated an unreadable shard's size from the other shards, and published a snapshot with half of its rows missing
as coverage 0.92. It also took a shard's directory to be complete as soon as a worker had loaded it.

**No estimate.** A shard counts at its exact size, else at the sum of its measured splits, else at a configured bound.
Otherwise the coverage is 0, and the retrain waits or fails with the cause. A bound that the measured splits already
exceed is no bound. Measuring every footer first would put 20,000 reads on the critical path, so the coordinator measures
only the splits that nobody is loading when a round lacks its coverage.

**A placeholder** stands for the unknown files of a shard that the leader could not list. It is an ordinary absent split
to the optimizer, so no point is complete until a marker or an exact size retires it, or the shard is excluded.

**The unit of exclusion.** Excluding single splits loses least, but `missing_shards` could then no longer tell a reader
which rows the model is the optimum of. Excluding whole shards would fail a retrain for one bad file in a partition of
thousands. So a shard with workers of its own is excluded whole, as in 0.1.0, and a pool's file by itself, under its path.

**A window's coverage** is also that of its newest snapshot. Otherwise a 24-hour window would be published at 96% without
any row of the hour that it is named after.

**The grace period** was half of the time to the minimum coverage, because 0.1.0 could not tell a large shard from a slow
worker. With progress reports, a round waits for every worker that advances at an ordinary speed, and then for
`straggler_grace_seconds` only. With one of 24 replies late in each round, the simulated retrain went from 10.9 s to 9.3 s
(undisturbed: 5.9 s).

**Evidence from earlier retrains is gone.** The rule that dropped a once negligible shard after one late reply gave a gap
of 2e-2 when that shard's data changed. A sole reader is now excluded only if it is gone for `disconnect_grace_seconds`,
reports nothing for `straggler_timeout_seconds`, or is projected to miss the deadline.
