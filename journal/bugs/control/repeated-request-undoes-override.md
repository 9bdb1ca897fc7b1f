# A running repetition undid an override

**Found by** a model that wrote none of the code, testing requests and follow-ups on real processes.

**Symptom.** A partial model was in service, and a retrain of its snapshot with other settings was rejected. The first request was repeated, and the
operator overrode the rejection meanwhile. The repetition then replaced the operator's choice.

**Cause.** The override made its retrain the last published one before the queue looked up the retrain that it replaced.

**Fix.** The queue looks that up first. An override of a retrain of the same request ends no repetition.

**Test.** `test_override_ends_a_repetition_of_the_replaced_retrain` in `tests/nodes/coordinator/test_concurrent_decisions.py`.

**Cost.** None.
