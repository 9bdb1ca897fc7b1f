# A request that followed a cancellation failed as cancelled

**Found by** a model that wrote none of the code, testing requests on real processes.

**Symptom.** A retrain was cancelled while its repetition waited for the snapshot. The request was sent again with the current revision and was accepted.
Once the files appeared, it failed as cancelled.

**Cause.** The request merged into the waiting retrain, which [outlasts the cancellation](cancellation-ends-later-correction.md), and set only its `confirmation_revision`. Admission ignored that field.

**Fix.** Admission uses the last request's revision. A repetition counts only if its client knew of the cancellation, so a delayed copy does not undo it.

**Test.** `test_repetition_outlasts_a_cancellation_only_if_it_was_sent_after_it` in `tests/nodes/coordinator/test_waiting_decisions.py`.

**Cost.** None.

**Open.** Without a revision, the request still gets 200 and fails later, where the manual promises a 409 at once.
`test_plain_repetition_after_a_cancellation_is_refused_at_once` is an expected failure.

Fixed by the state machine in `control/`. [The successor table](../tests/control-test-successors.md) names the test.
