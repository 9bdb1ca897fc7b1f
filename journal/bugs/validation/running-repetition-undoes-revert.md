# A repetition that was running during a revert published the reverted hour

A model that wrote none of the code suspected it from reading, and a test confirmed it. The repetition had a new id, because
retention had shortened its window.

**Cause.** A repetition was recognized only at its submission, when its model was still in service. The revert restarted it like
any newer retrain.

**Fix.** A revert, an override or a promotion ends the unfinished repetitions of the last published retrain. Corrections
continue, but [no follow-up](../control/repeated-request-undoes-revert-of-partial-model.md) does.

**Test.** `test_revert_ends_a_running_repetition_unless_that_is_a_correction`.

**Cost.** None.
