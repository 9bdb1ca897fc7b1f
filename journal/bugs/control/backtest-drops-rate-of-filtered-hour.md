# A backtest ignored the rate of a sampled hour that had a harmless `where`

Found by a model that wrote none of the code, testing [the recorded conditions](backtest-takes-rate-of-own-condition.md).

**Symptom.** It used the neighbours' rate, and gave calibrations of 0.40 and 2.61.

**Cause.** A rate that was stated with a condition may describe the files or the condition, and the record does not show which.

**Fix.** If that rate differs from the neighbours', the hour is refused, and the error asks for `negative_sampling_rate`.

**Test.** `test_backtest_is_refused_if_only_a_statement_with_another_condition_has_another_rate` in `tests/control/test_sampling_rates.py`.

**Cost.** An hour that was sampled by its condition alone is refused too.
