# A second model evicted a window far below the memory limit

**Found by** a model that wrote none of the code, testing retrains.

**Symptom.** After a retrain of a named model with `window` 1, the next hour of a model with `window` 8 read 3.8 to 6.1 times the bytes
of its new snapshot, although the workers used under a tenth of their limit.

**Cause.** A worker recycled the pages of every split outside the current retrain's window, as if there were only one model. It also forgot
the keys of the window's splits that were cached only with other settings, so it did not report them to the next retrain.

**Fix.** An assignment names its model, and the cache keeps the latest window of each. Only splits outside all of them are recycled
below the limit. At the limit, other models' splits go before those of the current window. The worker keeps those keys. The ratio is now 1.01.

**Tests.** `test_retrain_of_another_model_leaves_a_window_cached` in `tests/nodes/worker/test_cache.py`, and
`test_rows_stay_cached_until_they_leave_every_models_window` in `tests/readers/test_memory_limit.py`.

**Cost.** `Assignment` has a new field. A worker holds the last window of a model that is no longer trained, until it reaches its limit or
the machine's memory is scarce.

**Failed attempt.** Keeping the rows without the keys left the ratio at 2.02.
