# A failure's alert stayed after the advised resubmission

**Found by** a model that wrote none of the code, evaluating the alerts in Prometheus.

**Symptom.** A published hour was requested with a mistyped option, which failed, and then correctly. That request was answered `published`, but `DetnewtonRetrainFailed` fired until another retrain ended.

**Cause.** A request that the model in service answers reported no outcome.

**Fix.** It reports one if the last outcome is of the same snapshot. Another snapshot's failure stays.

**Test.** `tests/control/test_last_outcome.py`.

**Cost.** None.
