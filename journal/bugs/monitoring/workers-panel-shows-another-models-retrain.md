# The Workers panel showed another model's retrain, and a second yielded retrain was no problem

**Found by** a model that wrote none of the code, using the dashboard in Chromium on a local cluster. With two running retrains, a named model's panel had the progress of `default`. Reading the code then showed that of the queued retrains that had yielded because of a delay, only the first was reported before its deadline.

**Cause.** The panel read the cluster's first retrain. `list_delayed_retrains` considered only running ones.

**Fix.** The panel takes the selected model's running retrain, and names the model. `list_delayed_retrains` includes every retrain that has yielded.

**Test.** `test_workers_panel_shows_the_progress_of_the_selected_model` in `tests/nodes/dashboard/test_statements.py`, and `test_every_retrain_that_has_yielded_is_reported` in `tests/nodes/coordinator/test_retrain_alerts.py`.

**Cost.** Not measured.
