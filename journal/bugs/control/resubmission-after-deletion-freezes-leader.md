# A resubmission after a deletion blocks the leader's event loop

Found by a model that wrote none of the code, testing clients' requests.

**Symptom.** A snapshot's files were corrected during a model's first attempt, the model was deleted, and the request was repeated
at once. The leader spun on one core, answered not even `/healthz`, and ignored SIGTERM.

**Cause.** The old runner [took the new attempt for its own](deleted-retrain-continues-in-successor.md), and reported changed
files that the new attempt already had. That changed nothing and awaited nothing, so its loop never suspended.

**Fix.** Attempt numbers are no longer reused. A runner also ends after it has reported changed files, whatever the effect.

**Test.** `test_runner_ends_if_its_report_of_changed_files_has_no_effect` in `tests/nodes/coordinator/test_round_order.py`.

**Cost.** None expected; not measured.
