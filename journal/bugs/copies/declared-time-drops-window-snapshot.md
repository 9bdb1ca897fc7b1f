# A window skipped a dated snapshot that had a declared time

Found by a model that wrote none of the code, testing the fixes of shard registrations.

**Symptom.** `2023-11-14` was submitted with 05:00. The next day's window trained on 10,000 of 20,000 rows. 0.5.0 used all.

**Cause.** The window gave it the time of its name, 00:00, so its files counted as those of another time.

**Fix.** A window uses the model's recorded time. A snapshot whose time is that of its name has no other cycles.

**Test.** `test_dated_snapshot_has_its_declared_time_in_a_window` in `tests/control/test_registrations.py`.

**Cost.** None.
