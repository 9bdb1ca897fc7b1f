# A repeated request undid the revert of a partial model

**Found by** a model that wrote none of the code, testing requests and follow-ups on real processes.

**Symptom.** A pipeline repeated the request of a model with 99% coverage, which started a follow-up. An operator reverted or promoted
meanwhile, and the follow-up then published the withdrawn hour again, on the same rows.

**Cause.** The rule that [ends running repetitions](../validation/running-repetition-undoes-revert.md) exempted a requested follow-up.

**Fix.** The exemption is removed. A revert to the partial model itself still lets its follow-up continue.

**Test.** `test_revert_ends_a_requested_follow_up` in `tests/nodes/coordinator/test_concurrent_decisions.py`.

**Cost.** None.
