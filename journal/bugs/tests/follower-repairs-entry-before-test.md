# A replica's follower repaired an entry before the test did

**Found by** a CI run: `test_corrupt_expired_parent_of_a_partial_entry_is_repaired_without_a_scrub` did not get the error of its first repair, and the log showed that the entry had been repaired.

**Cause** (inferred). The follower reads the head with its parents after it has indexed it. That read came after the test had corrupted the parent, and repaired it. The product was right.

**Fix.** The test reopens the replica without its background tasks, so that only the repairer can repair the entry. Its assertions are unchanged.

**Test.** The same one.

**Cost.** None.
