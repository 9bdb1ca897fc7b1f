# While a partial model was in service, an idle worker ignored SIGTERM

**Found by** a model that wrote none of the code, testing rounds and coverage.

**Symptom.** The worker exited only after `notice_seconds`, although no retrain was running.

**Cause.** The probe for the missing data is an assignment that does not end, and a worker waited for all of its assignments.

**Fix.** It waits only for those of retrains. A probe has `attempt = 0`, in release 0.5.0 too. The worker now exits within 0.1 s.

**Test.** `tests/nodes/worker/test_shutdown.py`.

**Cost.** None.
