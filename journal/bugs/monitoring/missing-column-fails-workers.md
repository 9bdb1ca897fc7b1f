# A mistyped column marked every worker as failed

Found by a model that wrote none of the code, testing [an earlier fix](short-retrain-hides-failed-worker.md). After a retrain with
`--weight absent`, `status` and `detnewton_failed_workers` counted every healthy worker.

**Cause.** Any error in an inventory counted as the worker's failure. The earlier fix made the last progress always include it.

**Fix.** An input error does not count if the worker has listed files, as was already so for a split's input error.

**Test.** `test_input_error_in_listed_files_is_no_worker_failure` in `tests/observability/test_progress.py`.

**Cost.** A worker whose own copies lack the column is not counted either. The retrain's progress still has its error.
