# After a restore, a recurring name published the previous cycle's files

Found by a model that wrote none of the code, testing the fixes of shard registrations.

**Symptom.** Without a root, yesterday's `hour=05` replaced `hour=06` as today's.

**Cause.** A restore discards the registrations, which may lack corrections. The files' times went with them.

**Fix.** A restore keeps the files' times. Those that were registered after the backup are still unknown.

**Test.** `test_keys_of_a_recurring_name_outlast_a_restore` in `tests/control/test_registrations.py`.

**Cost.** None.
