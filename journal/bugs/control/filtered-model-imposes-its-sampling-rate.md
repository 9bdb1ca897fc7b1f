# A model that sampled by `where` imposed its rate on other models (partly open)

**Found by** a model that wrote none of the code, testing the fixes for [backtests](backtest-ignores-recorded-sampling-rates.md) and [deletions](deletion-forgets-sampling-rates.md).

**Symptom.** The files were unsampled, and one model kept a quarter of the non-clicks by its `where`. Another model's backtest had calibrations of 2.71 and 0.29, and exited 0.
That model's windows skipped healthy hours, also after the first one's deletion.

**Cause.** A recorded rate does not include `where`, so it was taken for that of the files.

**Fix.** A backtest takes rates only from its own model, and a deleted model's rates count only for a model of the same name.
A record says whether its `where` has a comparison of the label that differs between 0 and 1. Windows with another `where` ignore such a rate of another or a deleted model.
If it changes under one condition, it still counts, because the files' rate has then changed.

**Rejected option.** Ignoring every other `where` would also drop the rate of sampled files that was stated with `country = 'US'`, and mix rates in a window.

**Still open.** A condition that samples through another column, such as `clicks > 0 OR bucket = 0`, or that release 0.5.0 has recorded, still shortens the others' windows.
The control state does not show whether that column is related to the label.
`test_window_ignores_the_rate_of_a_model_that_samples_through_another_column` in `tests/control/test_known_issues.py` is an expected failure.

**Failed attempt.** Testing each predicate alone took `label = 0 OR label = 1` for sampling, and a window mixed in sampled hours at a calibration of 1.47. The whole condition is now evaluated for both labels, under every truth value of up to 12 other predicates.

**Tests.** `test_backtest_ignores_the_rate_of_a_model_with_another_condition` and `test_window_ignores_the_rate_of_a_model_that_samples_by_its_condition` in `tests/control/test_sampling_rates.py`,
and `test_window_keeps_an_hour_that_another_model_has_sampled_by_its_condition` in `tests/cli/test_backtest_rates.py`.

**Cost.** A backtest fails for an hour whose rate only another model has stated, if that differs from its neighbours'. If both the files and the condition are sampled, other models learn nothing from the constant product.
One optional field in a snapshot's record.
