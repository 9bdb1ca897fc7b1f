# The next cycle's files counted as a correction of a recurring name (partly open)

**Suspected by** a model that read the code, and reproduced on real processes with `second=%S`. A retrain that had waited for workers for a whole cycle published the next
cycle's rows, and the retrain of their own time then waited. A window of a whole cycle trained on them as its oldest snapshot.

**Cause.** Any new files replaced those that a retrain had listed for the same logical time.

**Fix.** If the recorded files were modified before the name's next period began, and a present one after that, a window skips the snapshot. Its unfinished retrain
waits, until a request for the next time supersedes it or a repeated request declares a correction. A replay is unaffected, because its recorded files are late too.

**Fix without a root.** A designated worker's listing already had each file's modification time, as its version. A registration now stores the newest, or for
objects the marker's, and the same function decides. The worker's copies are then rejected, so the shard is missing data unless a standby has the registered files.
A delayed retrain closes no round, and so never learned of a repeated request. It now takes that request's time and `allow_older` at once.

**What no fix can do.** `latest` has no period, and a writer may be early. Take a retrain for one time, and a rewrite before the next time has begun or been
[requested](earlier-retrain-takes-rewrite-for-next-request.md). A writer that corrects the first time and one that is early for the next leave the same bytes,
modification times and requests. The manual promises a new attempt in the first case, so any rule that keeps it does the same in the second.

**Failed attempt.** Every rewrite after the request counted as the next cycle's. With a writer of `latest` that corrected its files once during each retrain,
0 of 12 times were published, instead of 12.

**Copies that keep modification times.** A request counted as following a rewrite whose modification times preceded it, even if the files arrived later.
On workers' disks, the request is now compared with the files' change times too (`test_rewrite_that_is_dated_before_the_request_is_taken_only_in_its_own_cycle`).
A `chmod` between such a correction's request and its listing therefore needs another request, for which
`test_chmod_after_the_request_does_not_block_a_shard_of_a_replay` in `tests/training/test_known_issues.py` is an expected failure.

In a root, the retrain stores each site's newest modification time in its first complete listing after the request, as `Retrain.requested_write_times`. The request covers no newer file.
Unlike change times, that also shows a staged directory that is renamed, and a `chmod` or a hard link does not affect it. It uses only modification times, which objects have too.
The tests are `test_unfinished_retrain_leaves_a_rewrite_that_is_dated_before_the_request` and the three after it. Release 0.5.0 ignores the field.

**A retrain that release 0.5.0 admitted** had neither that field nor a summary of its files, because a runner reported only changed listings. A model that wrote none of the code renamed the next period's
directory into place after an upgrade, and it was published in 2 of 2 runs. That is open, and `tests/nodes/coordinator/test_admitted_replay.py` is an expected failure.
An attempt made the runner report its first listing. It fixed that case, but stopped a healthy running retrain of replayed or staged files in 5 of 5 upgrades, and was undone.

**A directory that is renamed on workers' disks** keeps its files' change times. On real processes, a delayed replay published a shard of the next period that was staged before the request.
If a shard was first registered after the request, any other files have arrived after it too, so `ShardRegistry.is_next_cycle` now rejects those of a later period (`tests/training/test_renamed_cycles.py`).
That is known only in the leader's memory. After a restart of the leader, after a second request before the rename, or by the follow-up of a partial model, the shard was still published. A worker repeats its last listing then, which may precede the request,
so treating it alike would block a requested correction (inferred). `test_new_leader_leaves_a_directory_that_is_renamed_after_the_request` is an expected failure.

**Open.** If the snapshot is incomplete at the request, or the storage fails then, the first complete listing may already have the backdated files.
`test_request_without_a_complete_listing_leaves_a_rewrite_that_is_dated_before_it` is an expected failure for that.

**Failed attempt for that case.** A request without a complete listing kept the previous request's times. That test passed, but a correction that was requested before its marker was written then waited for another request,
and three tests failed. Both cases give the control state the same inputs. Only a listing of the incomplete snapshot's files could tell them apart, and the leader makes none.

**Tests.** Those from `test_unfinished_retrain_leaves_the_next_periods_files_to_their_time` on, in `tests/nodes/coordinator/test_recurring_files.py`, where
`test_unfinished_retrain_does_not_publish_an_early_rewrite` and `test_window_of_a_whole_cycle_skips_an_early_rewrite` are expected failures. Without a root, `tests/nodes/coordinator/test_private_disk_cycles.py`.

**Cost.** A window skips a real correction that is written a whole cycle late. In a root, such a correction needs another request if it was staged before the request and arrives after it. No further read. One more optional field in each registration, which release 0.5.0 ignores.
