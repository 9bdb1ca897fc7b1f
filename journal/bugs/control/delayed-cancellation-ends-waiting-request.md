# A delayed cancellation ended a later waiting request

**Found by** a model that wrote none of the code, testing requests on real processes.

**Symptom.** A cancellation was delivered after a later repetition, which waited for its snapshot. That failed as cancelled once its files appeared.

**Cause.** The cancellation's revision was compared only with the retrains that it [ends at once](cancellation-ends-later-correction.md).

**Fix.** It is also compared with the request's waiting retrains, which it may end later.

**Test.** `test_cancellation_that_precedes_a_waiting_repetition_is_refused` in `tests/nodes/coordinator/test_waiting_decisions.py`.

**Cost.** While such a repetition waits, a plain HTTP cancellation needs `?revision=N`.
