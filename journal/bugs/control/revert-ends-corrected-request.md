# A revert silently ended a request for corrected files

**Found by** a model that wrote none of the code, testing requests and follow-ups on real processes.

**Symptom.** The files of a partial model were corrected and requested. A revert ended that retrain, and `status` had no problem.

**Cause.** The change had already started an automatic follow-up, into which the request was merged. A publication ends those, and their failures are not reported.

**Fix.** A request for other files than those in service makes that follow-up an ordinary retrain, also under a later id.

**Test.** `test_request_for_corrected_files_outlasts_a_revert` in `tests/nodes/coordinator/test_concurrent_decisions.py`.

**Cost.** None.

**Still open.** A correction of only an older snapshot of the window is ended as before, and the next test is an expected failure. That follow-up
has `keeps_coverage`, so as an ordinary retrain it would not be repeated after a loss of coverage.

Closed by the watermark: the request needs a later `--allow-older`, and is told so. [The successor table](../tests/control-test-successors.md) names the test.
