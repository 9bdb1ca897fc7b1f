# A backtest ignored the sampling rates of a deleted model of the same name

Found by a model that wrote none of the code, testing the recorded rates in backtests.

**Symptom.** The recreated model's backtest applied its one rate to the earlier, sampled hours, and gave calibrations of 0.40 and 2.61.

**Cause.** Only windows read `deleted_samplings`, whose records had no condition. [An earlier attempt](backtest-ignores-recorded-sampling-rates.md) to use them had therefore applied the rate of a `where`.

**Fix.** A deletion keeps the condition. The deleted model's rate for an hour, or else for its neighbours, refuses that hour if it differs from the rate that the backtest would take.
It supplies no rate, because the model may have been deleted for stating a wrong one.

**Tests.** `test_backtest_of_a_recreated_model_refuses_the_hours_of_another_rate` in `tests/cli/test_backtest_rates.py`, and
`test_backtest_of_a_recreated_model_is_refused_if_the_deleted_one_had_another_rate` and the following test in `tests/control/test_sampling_rates.py`.

**Cost.** Such hours need `--negative-sampling-rate`.
So do unsampled hours, if the deleted model sampled by its `where`, such as `clicks > 0 OR bucket = 0`. A model that wrote none of the code found that.
[Such a condition may be harmless](filtered-model-imposes-its-sampling-rate.md), so its rate counts as that of the files; two rules that told them apart failed.
`test_backtest_ignores_the_rate_of_a_deleted_model_that_sampled_through_another_column` in `tests/control/test_known_issues.py` is an expected failure.
