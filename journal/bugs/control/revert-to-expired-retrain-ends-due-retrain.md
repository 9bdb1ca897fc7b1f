# A revert to an expired retrain of a recurring name ends the due retrain

Found by a model that wrote none of the code, testing suspicions from a reading of it.

**Symptom.** `latest` had been published 105 times, and its due retrain waited for new files. A revert to the first version ended
that retrain as "not newer than all that were in service", so its period was never published.

**Cause.** Only a retrain's record had its snapshot's time. Without the record, the revert took the name's newest time, which was the due one.

**Fix.** The outcome in a version's entry, which is permanent, states the time and the pattern. An entry of 0.5.0 or earlier has
neither, so its version counts as the oldest of its series if its name can recur. A revert to an earlier time of a name also
no longer replaces the sampling rate or the verdict that is recorded for the name's current files.

**Failed attempt.** Giving such an old version no time at all ended the due retrain too, as an earlier request for an unordered snapshot.

**Tests.** `tests/nodes/coordinator/test_expired_times.py`, and `test_revert_to_an_expired_retrain_without_a_stored_time_keeps_the_due_retrain`
in `tests/control/test_expired_decisions.py`.

**Cost.** Two keys in the entry of each retrain's last round, which 0.5.0 ignores; not measured.
