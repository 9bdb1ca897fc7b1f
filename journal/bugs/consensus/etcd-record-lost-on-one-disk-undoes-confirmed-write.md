# A record lost on one disk undid a confirmed write

**Found by** a model that wrote none of the code, testing replicas on real processes.

**Symptom.** One flipped bit in a page's element count hid the newest schedule on one replica. That replica became the leader, and
wrote the earlier schedule to all.

**Cause.** The loss exposes the key's previous revision, whose checksum is valid.

**Fix, cost and failed attempts.** The [comparison of the databases](diverged-etcd-revision-elects-two-leaders.md), which precedes
any read. A digest of all values inside the store was rejected: a member that loses its whole last transaction loses the newest
digest with it.

**Tests.** `test_damaged_database_among_the_first_members_is_outvoted` and `test_database_that_is_damaged_while_it_runs_is_replaced`
in `tests/storage/consensus/test_damaged_database.py` put another value with a valid checksum on one disk of three, and on two of five.
