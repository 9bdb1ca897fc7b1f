# A late empty answer ended `follow_models` in a client that threads share

**Found by** a model that wrote none of the code, testing the core under faults.

**Symptom.** With one replica paused, a model was deleted and published again 1 s later. Another thread read the new version, and the follower then raised `NotFoundError`.

**Cause.** The follower held a 204 while the paused replica timed out, and then recorded the withdrawal of a version that was no longer the newest. It told a withdrawal from other errors by shared state, which the other thread had changed.

**Fix.** A 204 counts only for the version that the client held when it sent the request; otherwise the client asks again. A withdrawal has its own exception class, and changes the shared state under the lock.

**Test.** `test_empty_answer_does_not_withdraw_a_model_that_another_thread_has_read_since` in `tests/client/test_confirmation.py`.

**Cost.** One more request in that case.
