# One flipped bit made a follower confirm a replaced model

A model that wrote none of the code found it, flipping a bit in the value of a running follower's record of the leader. After a confirmed revert, that follower answered 200 with the replaced model, and 404 for the new version.

**Cause.** Every commit compares that record, so the damaged member skipped the commit. Its head was stale and had a valid checksum, and a read of the head did not read the record.

**Fix.** The store verifies the record's checksum after every confirmed read and every transaction. Since [every write of it compares its value](flipped-revision-elects-two-leaders.md), no write can replace
a corrupt record on that member, so the damage stays visible for as long as it has an effect. The head has the same property.

**Failed attempt.** The first version verified it for each reader, and `test_etcd_reads_pass_through_the_log_and_are_coalesced` counted 20,020 requests instead of under 100. It is now part of the shared read.

**Test.** `test_member_that_skipped_a_fenced_write_confirms_no_read` in `tests/storage/consensus/test_damaged_leader_record.py`.

**Cost.** One local request to etcd for each shared read and each write. Damage that keeps a valid checksum, or that disappears again, is still found only by the comparison of the databases every 5 s.
