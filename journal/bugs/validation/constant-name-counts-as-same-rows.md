# Without a root, every hour of `latest` counted as the same rows (partly open)

**Found by** a model that wrote none of the code, testing shards on the workers' own disks.

**Symptom.** Each hour had `is_in_sample`, and replaced the previous one among the accepted hours, so a healthy click rate was rejected.
An id model that was 5.4% worse on new rows passed, because the model in service was charged its optimism.

**Cause.** As with [the rewritten hour](rewritten-shard-keeps-its-acceptance.md), all hours had one key.

**Fix.** The model in service stores a short hash of each shard of its newest snapshot. If a shard that both retrains know has changed under that name, and the logical times are not known to be equal, the snapshot gets another key. Otherwise it keeps the stored one.

**Failed attempt.** Adding the logical time to the key missed requests without one, and matched no key of release 0.5.0. After an upgrade, an hour that had lost half of its clicks then passed, and after a rollback a healthy one was rejected.
Giving a correction of the same time another key kept its first version's click rate accepted.

**Test.** `test_new_rows_under_a_constant_name_are_out_of_sample` in `tests/nodes/coordinator/test_private_disk_history.py`.

**Other names that recur.** Under `hour-%H`, each cycle still replaces the last one among the accepted hours, and a window of a whole cycle counts the new hour as in sample. The key with the logical time covered that (inferred).
`test_next_cycle_is_out_of_sample_in_a_window_of_a_whole_cycle` is an expected failure, as are three tests in `tests/validation/test_name_cycles.py`.

**Failed attempt for those names, reverted.** Commit d3c1dd55 appended the logical time to an accepted hour's key, and counted another cycle as new rows unless its content key was accepted.
That passed those tests. A model that wrote none of the code then found two regressions on real processes:

- Release 0.5.0 compares those keys for equality. After a rollback, its follow-up added the complete hour beside the partial one, whose low click rate stayed accepted. An hour that had lost half of its clicks was then published.
- A partial snapshot has no accepted content key, and the key depends on which workers have listed. With `allow_older` and a 9% shard absent, a healthy id model on the served model's own files was rejected, at an expected log-loss of 0.5369 against 0.5180.

Storing the cycle in another field would not suffice (inferred): release 0.5.0 replaces the first hour with an equal key, which would be the previous cycle's.
`test_accepted_hours_have_the_keys_of_their_catalogs` and the next test fail with that commit.

**A correction that replaces every row** keeps its key too, so it reports `is_in_sample`, unlike in a root. The same model found that. No fix was tried.
`test_correction_that_replaces_every_row_is_out_of_sample` is an expected failure.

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
