# A change of the replicas from before a restore was accepted after it

A model that wrote none of the code found it, delivering a prepared `PUT /v1/replicas` after a restore. It removed a replica of the restored deployment.

**Cause.** Its only precondition was the generation, which a restore resets.

**Fix.** It checks `revision` against the restore like every other write.

**Test.** `tests/nodes/coordinator/test_replica_requests.py`.

**Cost.** None.
