# The dashboard showed an id model's retrain as a dense one

**Found by** a model that wrote none of the code, using the dashboard in Chromium on a local cluster. The curve ended above a tolerance of 1e-8, checkpoints were listed as versions, and the largest coefficients omitted the ids without saying so.

**Cause.** The page did not know whether a retrain has ids.

**Fix.** It reads the model of the retrain's last round, which has `ids` or, as a checkpoint, answers 404. The tolerance is then 1e-6 and the other rounds are marked as checkpoints. The table of coefficients counts the ids that it omits.

**Test.** `test_id_model_has_its_own_tolerance_and_one_version` in `tests/nodes/dashboard/test_statements.py`.

**Cost.** One cached request for each last round that the page shows. Not measured.
