# A backtest applied a rate that the model had stated for a `where`

Found by a model that wrote none of the code, testing the recorded rates in backtests. It was a regression.

**Symptom.** One hour of unsampled files had been trained with a sampling condition and its rate. A backtest without that condition gave calibrations of 2.71 and 0.29. A harmless condition in service hid all recorded rates instead.

**Cause.** Only the condition of the version in service was compared, because a record did not have its own.

**Fix.** Each record has a digest of its condition. While none has, as after the upgrade, the version in service decides.

**Test.** `test_backtest_keeps_the_other_rates_beside_a_statement_with_another_condition` and the following test in `tests/control/test_sampling_rates.py`.

**Cost.** One optional field in a snapshot's record.
