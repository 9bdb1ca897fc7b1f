# The retrain of a deleted model continues in the model that replaces it

Found by two models that wrote none of the code, testing clients' requests and the operator's commands.

**Symptom.** A model was deleted during its first attempt, and the same snapshot was requested again at once, with other or
corrected files. The new request was published with the coefficients of the deleted request's files, and `audit` failed.

**Cause.** The deletion dropped the retrain with its `attempt_count`, so the successor had the same id and attempt number 1.
The old runner compares only those two, missed the deletion, and committed into the new attempt. Expiry allowed the same reuse,
and so did the other users of that key: a worker's cached listing, the request tags and `silence_histories`.

**Fix.** `StateDraft.discard_retrains` is the only way to remove a retrain, and raises `ClusterState.discarded_attempt_number`.
A new record numbers its attempts above that. The API and the logs subtract `Retrain.attempt_offset`, so a first attempt is still 1.

**Tests.** `tests/control/test_attempt_identity.py`, and `test_runner_of_a_deleted_model_saves_no_round_of_its_successor` in
`tests/nodes/coordinator/test_round_order.py`.

**Cost.** Two stored integers with the default 0; not measured. A leader of 0.5.0 drops them, which is harmless because no runner
outlives its term. A replica of 0.5.0 reports the number without subtracting the offset.
