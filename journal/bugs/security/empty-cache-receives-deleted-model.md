# An empty `cache_directory` can receive a deleted model (open)

**Found by** a model that wrote none of the code, testing a change of the client.

**Symptom.** An isolated replica answered first, and its model was saved before the quorum reported the deletion. No call returned it, but the follower raised `NotFoundError` instead of waiting.

**Cause.** A model is saved when it is received, and a cached version above the cluster's is an error.

**Not tried.** The save would have to wait for the other replicas' answers.

**Test.** `test_empty_cache_does_not_receive_a_model_that_the_quorum_has_deleted` in `tests/client/test_confirmation.py` is an expected failure.
