# A replica that had run since before a restore imposed its former set of replicas

A model that wrote none of the code found it, asking `replica apply` to add such a replica. Without any commit, the restored cluster took over its set, and removed a healthy replica.

**Cause.** Any higher generation in the report of a replica outside the set was adopted, and a restore resets the generation.

**Fix.** A replica that has read the store no longer adopts a set from outside it.

**Test.** `test_outside_replica_does_not_replace_the_membership_of_the_store` in `tests/storage/consensus/test_peers.py`.

**Cost.** None. A replica that has just started is [a separate case](restored-replicas-adopt-former-membership.md).
