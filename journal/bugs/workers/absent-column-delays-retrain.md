# A retrain with an absent column stayed delayed while one worker was frozen or had no files

**Found by** a model that wrote none of the code, testing requests under faults. With shards of 5,000, 5,000 and 100 rows, a retrain with `offset="absent"`
failed within 0.3 s if all workers were healthy, or the smallest one was killed. If that worker was frozen, or lacked the snapshot's directory, the retrain was
`delayed` after 3 s, and still after 40 s. With the frozen worker, its reason named the column. With the other, it named only the absent directory.

**Cause.** The inventories' input error was raised only if every connected worker had reported one. A frozen worker has no inventory, and one
without files reports another error. The retrain then waited for feature names, and no timeout ended that wait.

**Fix.** `check_inventory_errors` raises it once no worker has valid columns, and the data of those that report it is needed for the minimum coverage.
If that data has no bound, or belongs to a pool, a majority of the connected workers must report it, because one worker's mount may be at fault.

**Tests.** `test_retrain_fails_although_a_worker_is_frozen` and `test_retrain_fails_although_a_worker_has_no_files` in `tests/nodes/coordinator/test_absent_columns.py`.

**Cost.** None on valid input. A pool of which half of the connected workers are frozen still waits for them.
