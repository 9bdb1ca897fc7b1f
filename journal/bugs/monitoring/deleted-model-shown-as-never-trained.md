# A deleted model was shown as never trained

**Found by** a model that wrote none of the code, using the dashboard in Chromium on a local cluster. With a configuration entry, it had "nothing has been published" and "No retrain has been submitted".

**Cause.** A deletion removes the model's record, and the configuration keeps its name in the list.

**Fix.** Its status has `is_deleted`, from the recorded deletions, until it has a retrain again. The page, `status` and `model list --all` show it.

**Test.** `test_deleted_model_is_shown_as_deleted_until_it_is_retrained` in `tests/nodes/dashboard/test_statements.py`.

**Cost.** Not measured.
