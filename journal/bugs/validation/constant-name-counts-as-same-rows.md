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
`test_next_cycle_is_out_of_sample_in_a_window_of_a_whole_cycle` is an expected failure.

**Cost.** Each version on workers' disks stores a few bytes for each shard. The first hour after the upgrade still counts as the same rows, because release 0.5.0 stored no hashes.

**Still open.** Without a logical time, the worse id model still passes. `find_ambiguous_ages` counts the hour as a possible correction, so the model in service is still charged its optimism.
Nothing further was tried. `test_worse_id_model_of_new_rows_under_a_constant_name_is_rejected`, in the same file, is an expected failure for that case.
