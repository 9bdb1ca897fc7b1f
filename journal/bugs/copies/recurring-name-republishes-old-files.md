# Without a root, a recurring name published the previous cycle's files

Found by a model that wrote none of the code, testing rounds, workers and relays.

**Symptom.** The pipeline replaced `second=00` a few seconds after its due time. The previous cycle's rows were published as the new period,
with coverage 1.

**Cause.** The leader's test for unchanged files needs its own listing, and the earlier cycle's registration was discarded instead of being
compared.

**Fix.** For each shard of a recurring name, the control state keeps a key of each file's path, size and version at its last two logical
times. A listing that has any file of another time has not arrived. The keys are by file, so a directory that is half replaced does not
register either.

**Limit.** Files that no retrain registered in their own cycle, or that were copied again with new modification times, give the same listing
as new ones.

**Tests.** `test_recurring_name_waits_for_the_new_files_of_a_shard_that_skipped_a_cycle` in `tests/training/test_shard_disks.py`, and
`test_keys_of_a_recurring_name_outlast_its_registration` in `tests/control/test_registrations.py`.

**Cost.** Twelve characters for each file and cycle in the control state; the time is not measured.
