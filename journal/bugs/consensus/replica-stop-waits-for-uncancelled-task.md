# A replica's stop could wait for a background task indefinitely

**Found by** the model that fixed it. On a loaded machine, one run of `tests/storage/test_backups_under_faults.py` hung for ten minutes. By its files' times,
it was stopping a replica. No stack was captured, and it did not recur, so the cause is inferred.

**Cause.** `History.open_log` cancelled its tasks once, and then awaited them. If an exception replaces that cancellation, a periodic task logs it and continues.

**Fix.** It cancels them until they end, as the other owners of background tasks do.

**Test.** `test_replica_stops_although_an_exception_replaces_the_cancellation_of_a_task` in `tests/storage/test_background_tasks.py`.

**Cost.** None.
