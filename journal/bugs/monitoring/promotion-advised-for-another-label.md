# The dashboard advised promoting a candidate with another label

**Found by** a model that wrote none of the code, using the dashboard in Chromium on a local cluster. `model promote` then exited 1.

**Cause.** The advice did not compare the labels.

**Fix.** The page compares the labels of the two models, and for different ones advises a retrain with `--allow-label-change`.

**Test.** `test_promotion_is_not_recommended_for_a_candidate_with_another_label` in `tests/nodes/dashboard/test_statements.py`.

**Cost.** Not measured.
