# A resumed schedule published a cancelled hour

**Found by** a model that wrote none of the code, testing requests and follow-ups on real processes.

**Symptom.** A schedule was paused, its retrain was cancelled, and the schedule resumed. The hour was published. With the cancellation first, it was not.

**Cause.** The pause had already ended the retrain, so the cancellation only outranked delayed requests, and the schedule repeats what a pause has ended.

**Fix.** Such a retrain now counts as cancelled, in either order.

**Test.** `test_resumed_schedule_does_not_repeat_a_cancelled_retrain` in `tests/nodes/coordinator/test_concurrent_decisions.py`.

**Cost.** None. Like any cancellation of a finished retrain, it counts only with a `revision`.
