# With a root of manifests, a recurring name published the previous day's files (partly open)

**Found by** a model that wrote none of the code, testing shards on the workers' own disks.

**Symptom.** The root had only `_manifest.json` and `_SUCCESS`. Today's `hour-05` was late, and its retrain published yesterday's rows in place of a newer model. Windows took them too.

**Cause.** One check of cycles used the root's files, and the other the workers' registrations. A manifest with hashes has neither.

**Fix.** Such a snapshot's marker is compared and dated as a root's files are, and a manifest that equals the previous time's counts as the same files.

**Failed attempt.** Windows first compared only the marker, so they took the previous day's manifest under a new one.

**Still open.** A manifest in which only some shards are new passes. A hash cannot show that a file was not rewritten: an empty part has the same one every day.
On real processes, today's `hour-05` was published with one of yesterday's shards.

**Failed attempt for that case.** Each shard with rows had its own key, from its files' hashes. The retrain with yesterday's shard then waited.
So did a healthy one, in which a static shard of 100 rows had been written again with equal bytes. No rewrite can end that wait, so every cycle would need `allow_older`.
The root has the same manifest and marker in both cases, so no rule that reads only the root can separate them. The modification times on the workers' disks could, but a shard with hashes has no registration that would store them.

**Tests.** `test_recurring_name_waits_for_a_new_manifest_and_marker` and the test after it, in `tests/nodes/coordinator/test_private_disk_history.py`.
`test_recurring_name_waits_for_each_shard_of_a_manifest` there is an expected failure, and `test_recurring_name_takes_a_shard_that_is_rewritten_with_equal_bytes` has the static shard.

**Cost.** The root's marker must be rewritten in every cycle, as with files in the root. No request is added.
