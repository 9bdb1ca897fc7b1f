# After the clock was ahead, a dated name's future retrain stayed pending, and a pause then lost its hour

**Found by** a model that wrote none of the code, testing clock steps. With `ts=%s`, the retrain of a future due time outlasted the later, correct ones. A pause
failed it, and its real due time submitted nothing.

**Cause.** A due time ended only the future retrains that had their files, or a recurring name. A pause released only the last due time.

**Fix.** A due time also ends a dated name's future retrain that waits for its snapshot. That, and a pause that ends one, release every future due time.

**Test.** `test_future_due_times_of_dated_names_fire_again_after_a_pause` in `tests/control/test_recurring_names.py`.

**Cost.** No further read or write.

**Limit.** A recurring name's waiting retrain is ended without that release, so its real due time submits nothing. `test_each_due_time_fires_once_across_restarts_and_clock_jumps` requires that.
