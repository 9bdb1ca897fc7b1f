# A requested follow-up undid a second revert

**Found by** a model that wrote none of the code, testing the queue's latest fixes on real processes.

**Symptom.** An operator reverted from `hour-3` to a partial `hour-2`, whose request was then repeated. After a further revert to `hour-1`, that follow-up published `hour-2`.

**Cause.** A revert ended only the repetitions of `published_retrain_id`, which a revert does not update.

**Fix.** It also ends those of the retrain that the version log has in service.

**Test.** `test_second_revert_ends_the_follow_up_of_the_model_in_service` in `tests/nodes/coordinator/test_concurrent_decisions.py`.

**Cost and limits.** No cost. From the code, the comparison needs that retrain's record, so it does not apply once that has expired.
