# A repeated request replaces its own complete model with a partial one

**Found by** a model that wrote none of the code, testing follow-ups.

**Symptom.** A window skipped a snapshot while a worker was down, and its follow-up published a coverage of 100%. Another worker stopped, and the same request published 97.12%.

**Cause.** A repetition finds follow-ups by their ids. The follow-up's window is shorter than the request's, so the repetition counts as a new retrain, which may be partial.

**Failed attempt.** [Giving the follow-up the request's window](../validation/follow-up-keeps-partial-verdicts.md) cured the simplest case, and caused worse ones.

**Test.** The expected failure `test_repetition_does_not_replace_a_complete_shortened_window_by_a_partial_model` in `tests/nodes/coordinator/test_follow_up.py`.

Fixed by the state machine in `control/`. [The successor table](../tests/control-test-successors.md) names the test.
