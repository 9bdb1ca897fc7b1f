# A model that sampled by `where` imposed its rate on other models (partly open)

**Found by** a model that wrote none of the code, testing the fixes for [backtests](backtest-ignores-recorded-sampling-rates.md) and [deletions](deletion-forgets-sampling-rates.md).

**Symptom.** The files were unsampled, and one model kept a quarter of the non-clicks by its `where`. Another model's backtest had calibrations of 2.71 and 0.29, and exited 0.
That model's windows skipped healthy hours, also after the first one's deletion.

**Cause.** A recorded rate does not include `where`, so it was taken for that of the files.

**Fix.** A backtest takes rates only from its own model, and a deleted model's rates count only for a model of the same name.

**Failed attempts.** Windows ignored a constant rate that was stated with another `where` that depends on the label. A model that wrote none of the code broke both rules, so the change was undone.

| Rule | Condition on files that were sampled at 0.5 | Result |
|---|---|---|
| One comparison differs between the labels | `label = 0 OR label = 1` | Another model's window mixed two rates: a calibration of 1.47 |
| The whole condition differs, for some truth values of its other predicates | `NOT (label = 1 AND x > 3)` | The same |

`NOT (label = 0 AND is_bot = 1)` has the form of a sampling condition, so no rule on the form can tell them apart. A shorter window is the smaller harm.

**Still open.** A model that samples by its `where` shortens the others' windows, and after its deletion a backtest of the recreated model needs `--negative-sampling-rate`.
`test_window_ignores_the_rate_of_a_model_that_samples_by_its_condition` in `tests/control/test_known_issues.py` is an expected failure.

**Tests.** `test_backtest_ignores_the_rate_of_a_model_with_another_condition` and `test_rate_of_a_model_with_another_condition_may_be_that_of_the_files` in `tests/control/test_sampling_rates.py`.

**Cost.** A backtest fails for an hour whose rate only another model has stated, if that differs from its neighbours'.
