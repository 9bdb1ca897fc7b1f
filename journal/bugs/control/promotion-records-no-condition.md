# A promotion recorded its rate without its `where`

Found by a model that wrote none of the code, testing [the recorded conditions](backtest-takes-rate-of-own-condition.md).

**Symptom.** A later backtest applied the rate to unsampled files, and gave calibrations of 2.71 and 0.29.

**Cause.** Only the end of an attempt recorded the condition.

**Fix.** A promotion, an override and a revert record that of their retrain, unless it has expired.

**Test.** The promoted case of `test_backtest_is_refused_if_only_a_statement_with_another_condition_has_another_rate` in `tests/control/test_sampling_rates.py`.

**Cost.** None.
