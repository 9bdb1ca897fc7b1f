# A window assigned the next cycle's files to the last one

Found by a model that wrote none of the code, testing the fixes of shard registrations.

**Symptom.** With only markers in the root, today's `hour=06` stayed delayed. 0.5.0 published it.

**Cause.** The window of `hour=05` had registered the early rewrite as yesterday's `hour=06`.

**Fix.** A retrain assigns a time only to the files of its newest snapshot.

**Test.** `test_window_assigns_no_files_to_an_older_snapshots_time` in `tests/control/test_registrations.py`.

**Cost.** Files that only a window has used count as new in their name's next cycle.
