# On workers' disks, a returning shard or a window takes the next period's files (partly open)

**Found by** a model that wrote none of the code, testing [the fix for the next cycle's files](next-period-counts-as-correction.md). The first period's files were backdated, so it takes a late replay or a short cycle.

**Symptom.** A worker was absent in a retrain of `hour-%H`, and returned with the next period's files. The follow-up published them, and the next period was then published without that shard, at 95%.
Separately, a window of a whole cycle took the next period's files as its oldest hour. With the files in the root, the follow-up waits.

**Cause.** `ShardRegistry.is_next_cycle` needed an earlier registration of the same shard, and applies only to the newest snapshot.

**Fix.** A shard without a registration is compared with the newest `write_time_ns` of the snapshot's other registrations, which shows that the retrain is no replay.
On real processes, the follow-up then published nothing, and the next period had every shard. If no shard has been registered, the files look like those of a replay, and pass.

**Still open.** The window.

**Failed attempt for the window.** The same rule rejected the rewritten shards of each older snapshot. With both shards rewritten, the window skipped that hour, and it still took a correction of the same cycle.
With one of two rewritten, a retrain with `minimum_coverage = 1` was still delayed after 120 s, at 60.4%, and its reason advised a repeated request, which that rule ignored for older snapshots.
Why the window did not skip the hour was not determined.

**Tests.** `test_first_listing_of_a_shard_adds_the_files_of_the_next_period_only_on_request` and `test_first_listing_of_a_late_shard_adds_its_files`
in `tests/nodes/coordinator/test_private_disk_cycles.py`. `test_window_of_a_whole_cycle_skips_the_files_of_the_next_period` there is an expected failure.

**Cost.** A shard whose own files are written a whole cycle late, after the request, is missing data until the retrain is submitted again.
