# Without a root, every hour of `latest` counted as the same rows (partly open)

**Found by** a model that wrote none of the code, testing shards on the workers' own disks.

**Symptom.** Each hour had `is_in_sample`, and replaced the previous one among the accepted hours, so a healthy click rate was rejected.
An id model that was 5.4% worse on new rows passed, because the model in service was charged its optimism.

**Cause.** As with [the rewritten hour](rewritten-shard-keeps-its-acceptance.md), all hours had one key.

**Fix.** The model in service stores a short hash of each shard of its newest snapshot. If a shard that both retrains know has changed under that name, and the logical times are not known to be equal, the snapshot gets another key. Otherwise it keeps the stored one.

**Failed attempt.** Adding the logical time to the key missed requests without one, and matched no key of release 0.5.0. After an upgrade, an hour that had lost half of its clicks then passed, and after a rollback a healthy one was rejected.
Giving a correction of the same time another key kept its first version's click rate accepted.

**Test.** `test_new_rows_under_a_constant_name_are_out_of_sample` in `tests/nodes/coordinator/test_private_disk_history.py`.

**Other names that recur.** Under `hour-%H`, each cycle replaced the last one among the accepted hours, so a click rate near the previous cycle's was rejected. A window of a whole cycle counted the new hour as in sample.
If only workers state a snapshot's files, `Review.has_served_files` now compares its logical time with that of the model in service, and an accepted hour's key ends with that time.
The keys of the window, which release 0.5.0 compares, are unchanged. A key without a time matches any cycle, so the first cycle after the upgrade still replaces that release's hours.
After a rollback, that release would add a corrected hour beside its first version, instead of replacing it (inferred).
The tests are `tests/validation/test_name_cycles.py`, and with real processes `test_next_cycle_is_out_of_sample_in_a_window_of_a_whole_cycle`.

**Cost.** Each version on workers' disks stores a few bytes for each shard. The first hour after the upgrade still counts as the same rows, because release 0.5.0 stored no hashes.

**Still open.** Without a logical time, the worse id model still passes. `find_ambiguous_ages` counts the hour as a possible correction, so the model in service is still charged its optimism.
With the files in a root, a model that was 5.5% worse passed too, so the cause is [the rule for names without a time](gate-rejects-correction-of-id-model.md), and not the workers' disks.
`test_worse_id_model_of_new_rows_under_a_constant_name_is_rejected`, in the same file, is an expected failure for that case.

**Failed attempt for that case.** The hour counted as a possible correction only if `has_trained_rows` found the served model's rows in it.
On real processes, with 60,000 rows and 3,000 ids in a root, that rejected the worse model, but also corrections that pass without it. None of those changed the loss on new rows by over 0.1%.

| Second version of `latest` | Ids and one numeric feature | Ids alone |
|---|---|---|
| New rows, and a model that is 5% worse | Rejected | Rejected |
| New rows | Passed | Passed |
| Late clicks in 0.5% of the rows | Passed | **Rejected** |
| 1% or 5% of the rows removed, or 5% added | **Rejected** | **Rejected** |

One mean, or the click rate, identifies only nearly equal rows. A sketch of the rows' hashes could measure the overlap, but no model stores one.
