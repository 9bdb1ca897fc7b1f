# One flipped bit during a failover elected two leaders

A model that wrote none of the code found it, flipping the lowest bit of `mod_revision` in one follower's record of the leader, while the leader was paused. Both followers led, and each confirmed another model as version 13.

**Cause.** After a lease expired, a follower campaigned on the key's revision, which no checksum covers. Each etcd member judges a condition on its own database, so that transaction succeeded on the damaged member alone.

**Fix.** A campaign compares the key's value, which has a checksum, like every other write of that key. The revision had let a late renewal veto the campaign; a confirmed read just before the campaign now does that.

**Rejected, on paper.** A second key with a renewal counter keeps the exact veto, but a renewal could overwrite its damage after the member had diverged. Comparing the databases after each election would not cover a follower's reads.

**Test.** `test_flipped_revision_does_not_elect_two_leaders` in `tests/storage/consensus/test_damaged_leader_record.py`. Its first version passed without the fix; it failed only once further writes followed the record (the cause was not traced).

**Cost.** One more confirmed read in a failover after an expired lease. A renewal that commits between that read and the campaign no longer keeps its leader.
