# `allow_unconfirmed` returned a model whose deletion was confirmed

**Found by** a model that wrote none of the code, testing clients.

**Symptom.** With one follower's etcd member paused, a client logged that the model was deleted, and then returned it as unconfirmed.

**Cause.** After the quorum's answer, the client asked the other replicas, and accepted the isolated one's.

**Fix.** After a confirmed withdrawal, unconfirmed answers are refused until a model has been confirmed again. If a new client gets the isolated replica's model and then the quorum's empty answer,
it asks again, because only a request that was sent after it saw that version can show a deletion.

**Failed attempts.** The first fix accepted a version above the client's. A client that held version 5 then returned the isolated replica's deleted version 9.
The second compared the empty answer with the version just received: an answer that preceded the first publication then counted as a deletion, and ended `follow_models`.

**Tests.** In `tests/client/test_confirmation.py`: `test_isolated_replica_does_not_restore_a_model_whose_deletion_was_confirmed`, `test_new_client_drops_an_isolated_replicas_model_that_the_quorum_has_deleted`
and `test_empty_answer_before_the_first_publication_is_no_deletion`.

**Cost.** If the model is published again and the quorum is lost before the client reads it, the client gets `NotFoundError` until the quorum returns.
