# `allow_unconfirmed` returned a model whose deletion was confirmed

**Found by** a model that wrote none of the code, testing clients.

**Symptom.** With one follower's etcd member paused, a client logged that the model was deleted, and then returned it as unconfirmed.

**Cause.** After the quorum's answer, the client asked the other replicas, and accepted the isolated one's.

**Fix.** An unconfirmed answer is refused unless its version is above the one whose withdrawal was confirmed.

**Test.** `test_isolated_replica_does_not_restore_a_model_whose_deletion_was_confirmed` in `tests/client/test_confirmation.py`.

**Cost.** None.
