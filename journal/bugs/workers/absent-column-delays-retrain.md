# A retrain with an absent column stays delayed while one worker is frozen or has no files (open)

**Found by** a model that wrote none of the code, testing requests under faults. With shards of 5,000, 5,000 and 100 rows, a retrain with `offset="absent"`
failed within 0.3 s if all workers were healthy, or the smallest one was killed. If that worker was frozen, or lacked the snapshot's directory, the retrain was
`delayed` after 3 s, and still after 40 s. With the frozen worker, its reason named the column. With the other, it named only the absent directory.

**Cause.** `choose_feature_names` raises the inventories' input error only if every connected worker has reported one. A frozen worker has no inventory, and one
without files reports another error. The retrain then waits for feature names, and no timeout ends that wait.

**Not built.** The error could count once the workers that report it hold so much data that the rest cannot reach the minimum coverage. Cancel the retrain.

**Tests.** `test_retrain_fails_although_a_worker_is_frozen` and `test_retrain_fails_although_a_worker_has_no_files` in `tests/nodes/coordinator/test_absent_columns.py`
each have an expected failure and a control.
