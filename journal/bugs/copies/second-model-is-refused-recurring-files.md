# Only one model could train on a recurring name

Found by a model that wrote none of the code, testing the fixes of shard registrations.

**Symptom.** Two models gave `latest` times 2 s apart, and the second stayed delayed. 0.5.0 published both.

**Cause.** The files' times were stored for the cluster, but each model has its own.

**Fix.** They are stored for each model, and are deleted with it.

**Test.** `test_each_model_has_its_own_times_until_it_is_deleted` in `tests/control/test_registrations.py`.

**Cost.** Each model's keys count toward the limit of 2,000,000. The time was not measured.
