# A model that sampled by `where` imposed its rate on other models (partly open)

**Found by** a model that wrote none of the code, testing the fixes for [backtests](backtest-ignores-recorded-sampling-rates.md) and [deletions](deletion-forgets-sampling-rates.md).

**Symptom.** The files were unsampled, and one model kept a quarter of the non-clicks by its `where`. Another model's backtest had calibrations of 2.71 and 0.29, and exited 0.
That model's windows skipped healthy hours, also after the first one's deletion.

**Cause.** A recorded rate does not include `where`, so it was taken for that of the files.

**Fix.** A backtest takes rates only from its own model, and a deleted model's rates count only for a model of the same name.

**Still open.** While the first model exists, the others' windows skip the hours for which only it has stated a rate. A record [has its condition](backtest-takes-rate-of-own-condition.md), but comparing that in windows was not tried.

**Tests.** `test_backtest_ignores_the_rate_of_a_model_with_another_condition` in `tests/control/test_sampling_rates.py`.
`test_window_ignores_the_rate_of_a_model_that_samples_by_its_condition` in `tests/control/test_known_issues.py` is an expected failure.

**Cost.** A backtest fails for an hour whose rate only another model has stated, if that differs from its neighbours'.
