# A replica's stop could wait for a background task indefinitely

**Found by** the model that fixed it. On a loaded machine, `tests/storage/test_backups_under_faults.py` hung in 5 of about 20 runs.
Each dump of the tasks showed a cancelled archive repair that kept running.

**Cause.** `History.open_log` cancelled its tasks once, and then awaited them. If an exception replaces that cancellation, a periodic task logs it and continues.
`repair_all_files` fetched blobs in a `finally` clause, which raises such an exception if the peers have stopped (by reading).

**Fix.** A cancelled repair fetches nothing more, and `open_log` cancels its tasks until they end.

**Test.** `test_replica_stops_although_an_exception_replaces_the_cancellation_of_a_task` and the test after it, in `tests/storage/test_background_tasks.py`.

**Cost.** None.
