# Another logical time erased a delayed retrain's registration

Found by a model that wrote none of the code, testing the fixes of shard registrations.

**Symptom.** A candidate gave `latest` no time, or another one. After a failover, the delayed retrain published 6,000 of 8,000 rows at coverage 1.

**Cause.** Each name had one stored registration. The candidate's replaced the one that showed the lost file. The [previous fix](later-request-gives-up-lost-file.md) had covered only equal times.

**Fix.** The replaced registration is stored under a second key while an unfinished retrain has its time.

**Test.** `test_unfinished_retrain_keeps_its_registration_beside_another_time` in `tests/control/test_registrations.py`.

**Cost.** It counts toward the limit of 64 snapshots. The time was not measured.
