# The advice for a stale model ignored its pause

**Found by** a model that wrote none of the code, using the dashboard in Chromium on a local cluster. It said to check that snapshots arrive.

**Cause.** The advice did not depend on the schedule.

**Fix.** For a paused schedule it gives `model resume`, and for a disabled one it says that only requests retrain the model.

**Test.** `test_advice_for_a_stale_model_names_its_pause` in `tests/nodes/dashboard/test_statements.py`.

**Cost.** Not measured.
