# A full queue failed accepted retrains

A model that wrote none of the code found it, testing requests. Of 40 models that shared a schedule, 8 got no version.

**Cause.** When a pending retrain's marker appeared, every refusal was final, including that of a full queue.

**Fix.** A full queue raises its own error, on which the retrain stays pending. It lists its files again once there is room.
The limit itself stays, because it bounds the size of a transaction.

**Test.** `tests/nodes/coordinator/test_write_conditions.py::test_pending_retrain_outlasts_a_full_queue`.

**Cost.** No cost was measured; the check reads only the leader's memory.
