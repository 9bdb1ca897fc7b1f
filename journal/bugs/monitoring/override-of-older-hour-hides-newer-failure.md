# An override of an older hour hid the newer hour's failure

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** `hour-1` was rejected, and `hour-2` failed. After an override of `hour-1`, `status` had no problem, and the alert cleared.

**Cause.** An override made its retrain the model's last one.

**Fix.** It does so unless the last one has a newer snapshot.

**Test.** The first of `tests/nodes/coordinator/test_reported_state.py`.

**Cost.** None.
