# An automatic follow-up hid the rejection of a newer hour

**Found by** a model that wrote none of the code, testing requests and follow-ups on real processes.

**Symptom.** `hour-2` was partial, and `hour-3` was rejected. Once the missing worker returned, `status` had no problem, and the alert cleared.

**Cause.** Every finished retrain became its model's last one.

**Fix.** An automatic follow-up does not if the last one is of another, later request. Revisions decide that, since names may wrap around.

**Test.** `test_automatic_follow_up_keeps_the_outcome_of_a_later_request` in `tests/nodes/coordinator/test_concurrent_decisions.py`.

**Cost.** None.
