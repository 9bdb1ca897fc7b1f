# A delayed request replaced a partial model after a second revert to it

**Found by** a model that wrote none of the code, testing requests and follow-ups on real processes.

**Symptom.** An operator reverted to a partial model, and later confirmed that by the same revert. A repetition of its request that was sent between the two,
and arrived after both, started a follow-up, which replaced it.

**Cause.** A follow-up's `revision` was compared only with that of the last publication, and a second revert publishes nothing.

**Fix.** It must also cover the operator's last decision. Otherwise the request returns the partial retrain, as any delayed copy does.

**Test.** `test_request_that_precedes_a_confirmed_revert_starts_no_follow_up` in `tests/nodes/coordinator/test_concurrent_decisions.py`.

**Cost.** None.
