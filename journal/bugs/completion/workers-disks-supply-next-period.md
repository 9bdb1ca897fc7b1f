# On workers' disks, a returning shard or a window takes the next period's files (open)

**Found by** a model that wrote none of the code, testing [the fix for the next cycle's files](next-period-counts-as-correction.md). The first period's files were backdated, so it takes a late replay or a short cycle.

**Symptom.** A worker was absent in a retrain of `hour-%H`, and returned with the next period's files. The follow-up published them, and the next period was then published without that shard, at 95%.
Separately, a window of a whole cycle took the next period's files as its oldest hour. With the files in the root, the follow-up waits.

**Cause.** `ShardRegistry.is_next_cycle` needs an earlier registration of the same shard, and applies only to the newest snapshot.

**Not tried.** Comparing with the other shards' `write_time_ns`, which shows that the retrain is no replay, and applying the rule to older snapshots.

**Tests.** `test_first_listing_of_a_shard_does_not_add_the_files_of_the_next_period` and `test_window_of_a_whole_cycle_skips_the_files_of_the_next_period`
in `tests/nodes/coordinator/test_private_disk_cycles.py` are expected failures.
