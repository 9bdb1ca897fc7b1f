# A slow shard made the model miss its deadline

A model found it while checking what `deadline_seconds` promises. In the simulation, with one of the disks 199 times slower,
the model was published after 600.3 s, although the other shards had been enough from the start.

**Cause.** Slow data was awaited up to the deadline itself, which left no time for the rounds after it.

**Fix.** The wait ends at 95% of the deadline, 30 s early by default.

**What no setting bounds.** A model needs 90% of its data, a listing that confirms its files, and convergence. A limit could only
fail such a retrain, which would make the next model later still. So the retrain continues, and the status reports it.

**Test.** `test_a_slow_shard_leaves_time_to_publish_by_the_deadline` in `tests/training/test_stragglers.py`.

**Cost.** Data that would finish in the last 30 s is declared missing.
