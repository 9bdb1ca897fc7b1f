# A partial id model got no follow-up

Found by a model that wrote none of the code, testing id models.

**Symptom.** An id model was published without one worker's rows. The worker returned 1 s later, and no follow-up started.

**Cause.** The probe received the published model without its id coefficients. Its error was suppressed, and it started again every 30 s.

**Fix.** The probe loads the coefficients as a retrain does, and the leader logs why a probe has failed.

**Tests.** `test_partial_id_model_gets_a_follow_up` in `tests/nodes/coordinator/test_follow_up.py`.

**Cost.** A probe holds the published coefficients in memory; not measured.
