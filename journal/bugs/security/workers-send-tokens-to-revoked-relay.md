# Workers sent their tokens to a revoked relay

**Found by** a model that wrote none of the code, reading it. It was not reproduced on processes.

**Cause.** Only replicas and relays read `security.revoked_names`, so a revoked relay that stayed in `[[relays]]` was still dialled.

**Fix.** A worker omits revoked relays when it starts, and the guide says to restart the workers.

**Test.** `test_workers_do_not_connect_to_a_revoked_relay` in `tests/config/test_deployment.py`.

**Cost.** If all relays of a site are revoked, its workers connect to the replicas.
