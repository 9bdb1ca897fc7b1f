# A candidate blocked the next cycle of a recurring name

Found by a model that wrote none of the code, testing the fixes of shard registrations.

**Symptom.** After a candidate on the new day's `hour=05`, that day's retrain stayed delayed. 0.5.0 published it.

**Cause.** The candidate had the name's last recorded time, and its registration assigned the new files to that time.

**Fix.** Only a publishing retrain assigns files to a time, as with a root.

**Test.** `test_candidate_assigns_its_files_to_no_time` in `tests/control/test_registrations.py`.

**Cost.** None.
