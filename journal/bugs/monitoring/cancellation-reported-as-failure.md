# An operator's cancellation or pause was reported as a failure

**Found by** a model that wrote none of the code, using the dashboard in Chromium on a local cluster. After a pause, the table said `published` and the panel `failed`. A cancellation left a critical problem.

**Cause.** Both end a retrain as `failed`. A cancellation became the model's last outcome, which also set the gauge behind `DetnewtonRetrainFailed` and replaced an earlier rejection. A pause did not, so the table showed the retrain before it.

**Fix.** The status has `is_cancelled`, and the table and the panel show `cancelled` for both. The problems and `last_retrain_state` take the last retrain that was not cancelled. The stored state and the API's `state` are unchanged.

**Test.** `test_cancellation_and_pause_have_one_state_and_are_no_problem` in `tests/nodes/dashboard/test_statements.py`. Three tests had used a cancellation to get a problem with a command, and now use a retrain that fails. Two that had read a stored cancellation from the problems now read it from the status of its model.

**Cost.** Not measured.
