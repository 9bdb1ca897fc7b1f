# After a window had skipped an hour, the backtest ignored that hour's recorded rate

**Found by** a model that wrote none of the code, testing [the fix for backtests](backtest-ignores-recorded-sampling-rates.md).

**Symptom.** Another model had stated the rate 0.25 for one hour. Once a window had skipped it, the backtest had calibrations of 0.4 and 2.61, and exited 0.

**Cause.** The window left a record without a time, which the backtest took for that of another cycle. It then dropped every model's rate for that hour.

**Fix.** Times are compared only for recurring names, in each model's own record. Another model's rate that contradicts the neighbours' fails that hour's retrain.

**Test.** `test_backtest_is_refused_if_another_model_contradicts_the_neighbours` in `tests/control/test_sampling_rates.py`.

**Cost.** Such an hour needs `--negative-sampling-rate`. Time was not measured.
