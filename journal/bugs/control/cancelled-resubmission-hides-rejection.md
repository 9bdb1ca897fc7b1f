# Cancelling the resubmission of a rejected snapshot cleared its alarm

**Found by** a model that wrote none of the code, testing `status` and the metrics.

**Symptom.** After the cancellation, `status` had no problem and `last_retrain_state` was `published`, while the previous hour was still in service.

**Cause.** The search for an earlier outcome read only each retrain's current attempt, which the resubmission had replaced. A failed attempt was not kept at all.

**Fix.** `Retrain.failure` keeps the last failed attempt, and the search also reads it and `Retrain.result`. The problem then advises no override, which needs
the rejected attempt to be the current one.

**Tests.** `tests/nodes/coordinator/test_reported_state.py` and `tests/nodes/dashboard/test_statements.py`.

**Cost.** A resubmitted retrain's record has a further optional field. Release 0.5.0 ignores it, and a failure that it has replaced is not known.
