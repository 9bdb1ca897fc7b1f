# A statement with another `where` and other columns refused a healthy backtest

Found by a model that wrote none of the code, reading [the fix for filtered hours](backtest-drops-rate-of-filtered-hour.md), of which it was a regression.

**Symptom.** The neighbours had the rate 0.25. One hour had a request with a `where`, and with either a weight and the rate 1, or another label. The backtest refused that hour.

**Cause.** The check compared neither the label, to which a rate refers, nor the weight and offset, which may explain a rate of 1.

**Fix.** The statement counts only for the same label, and a rate of 1 only for the same weight and offset too. With the same columns, a rate of 1 still refuses the hour, because its files may be unsampled.
A rate that [a resubmission passes to skipped snapshots](resubmission-keeps-sampled-hours.md) had lost its condition, and now keeps it.

**Tests.** `test_backtest_compares_the_columns_of_a_statement_with_another_condition` and the following test in `tests/control/test_sampling_rates.py`.

**Cost.** None.
