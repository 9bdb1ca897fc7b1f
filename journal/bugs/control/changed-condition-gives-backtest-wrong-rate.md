# A backtest uses a wrong sampling rate after its model's `where` has changed (open)

**Found by** a model that wrote none of the code, testing [the fix for filtered models](filtered-model-imposes-its-sampling-rate.md).

**Symptom.** One unsampled hour had been trained with a `where` that sampled it. The same model's backtest had calibrations of 2.71 and 0.29, and exited 0. Release 0.5.0 was right.
If only the model in service has another `where`, or the model was deleted and created again, no recorded rate applies: the calibrations were 0.40 and 2.61, as with that release.

**Cause.** A recorded rate has no `where`, so that of the version in service stands for all.

**Fix.** None was tried.

**Test.** `test_backtest_takes_the_rate_of_the_files_or_is_refused` in `tests/control/test_known_issues.py` is an expected failure.
