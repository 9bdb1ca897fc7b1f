# `allow_unconfirmed` returned a model whose deletion was confirmed (partly open)

**Found by** a model that wrote none of the code, testing clients.

**Symptom.** With one follower's etcd member paused, a client logged that the model was deleted, and then returned it as unconfirmed.

**Cause.** After the quorum's answer, the client asked the other replicas, and accepted the isolated one's.

**Fix.** After a confirmed withdrawal, unconfirmed answers are refused until a model has been confirmed again.

**Failed attempt.** The first fix accepted a version above the client's. A client that held version 5 then returned the isolated replica's deleted version 9.

**Still open.** A new client returns it, as unconfirmed, if the isolated replica answers first. Comparing the quorum's empty answer with the version just received failed: an answer that preceded
the first publication then counted as a deletion, and ended `follow_models`. That was undone, and `test_new_client_drops_an_isolated_replicas_model_that_the_quorum_has_deleted` is an expected failure.

**Test.** `test_isolated_replica_does_not_restore_a_model_whose_deletion_was_confirmed` in `tests/client/test_confirmation.py`.

**Cost.** If the model is published again and the quorum is lost before the client reads it, the client gets `NotFoundError` until the quorum returns.
