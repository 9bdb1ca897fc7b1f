# `status` showed no problem while a replica's certificate had expired

**Found by** a model that wrote none of the code, testing credentials. No client could connect to the replica, but its peers' open connections still worked.

**Cause.** The expiry time went only into a metric.

**Fix.** With TLS, a replica is unready once its certificate or the CA's has expired, so `status` lists it with that cause.

**Test.** `test_replica_with_an_expired_certificate_is_unready` in `tests/storage/test_restored_replica.py`. It was not repeated on processes.

**Cost.** None.
