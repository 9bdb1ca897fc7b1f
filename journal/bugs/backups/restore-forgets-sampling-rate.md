# A restore forgot stated sampling rates, and a window then mixed rates

**Found by** a model that wrote none of the code, testing backups.

**Symptom.** `hour-2` was published with the rate 0.5, and reverted. After a restore, the window of the unsampled `hour-3` trained on it,
and the model had 1.31 times the true odds. After a restart, the window skipped it.

**Cause.** `stated_rates` was only in the store, so a restore kept only the rates in the checkpoint in service.

**Fix.** The archive's copy of the stored state has them. If a backup lacks them, or a recovered store is behind the version log, the
leader takes them from the model's last 100 publications.

**Test.** `test_rate_of_a_reverted_snapshot_outlasts_a_restore` in `tests/nodes/coordinator/test_long_window_rates.py`.

**Cost.** `history/schedules` gains a field, and is rewritten after each retrain (not measured). A backup by an earlier release lacks the rate of an hour
that was never published, and one by release 0.3.0 also a rate of 1 that only a reverted hour stated.
