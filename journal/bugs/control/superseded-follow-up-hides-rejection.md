# A superseded follow-up cleared another retrain's rejection from the metrics

**Found by** a model that wrote none of the code, testing [the fix for a superseded follow-up](../completion/earlier-retrain-takes-rewrite-for-next-request.md) on real processes.

**Symptom.** `latest` had a partial model, the next time was rejected, and a third waited for its files. `detnewton_last_retrain_state` changed from `rejected` to `published`, although nothing was published.

**Cause.** `interrupt_attempt` returns a superseded follow-up's restored attempt. That one was requested, so `report_outcome` took it for a new outcome.
The same happened when a complete later snapshot superseded the follow-up.

**Fix.** `_supersede_attempt` reports nothing for a follow-up that nobody requested. All three callers that reported a superseded attempt use it.

**Test.** `test_superseded_follow_up_keeps_the_rejection_of_another_retrain` in `tests/control/test_recurring_names.py`.
