# Without a root, every hour of `latest` counted as the same rows

**Found by** a model that wrote none of the code, testing shards on the workers' own disks.

**Symptom.** Each hour had `is_in_sample`, and replaced the previous one among the accepted hours, so a healthy click rate was rejected.
An id model that was 5.4% worse on new rows passed, because the model in service was charged its optimism.

**Cause.** As with [the rewritten hour](rewritten-shard-keeps-its-acceptance.md), all hours had one key.

**Fix.** A key that does not cover the files includes the logical time, if the name recurs.

**Test.** `test_new_rows_under_a_constant_name_are_out_of_sample` in `tests/nodes/coordinator/test_private_disk_history.py`.

**Cost.** None.
