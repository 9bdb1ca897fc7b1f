# A restarted replica discarded its good disk for a corrupt one

**Found by** a model that wrote none of the code, testing replicas on real processes.

**Symptom.** With one bit flipped in the database of etcd's leader, a restarted replica received that database eight times in
30 s. After a restart of all, no two disks were usable.

**Cause.** A learner copies the leader's database, which was verified only at its start and where it was read.

**Fix.** The sponsor [compares the databases](diverged-etcd-revision-elects-two-leaders.md) before it removes the returning
member, and requires etcd's leader to be in the agreeing majority. It does the same for the learner before the promotion, because
a copy would otherwise give the damaged database a second vote. A member that sees any difference verifies its own checksums.

**Test.** `test_restarted_replica_does_not_copy_the_damaged_database_of_the_leader` in `tests/storage/consensus/test_damaged_database.py`.

**Cost.** Two comparisons in each rejoin. While two of three members differ, the third is not admitted; they stop, and its disk
decides. No attempt failed.
