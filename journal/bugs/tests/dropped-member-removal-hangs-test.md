# A test waited without end for a membership change that Raft had dropped

Found by CI, in one run.

**Symptom.** `test_voter_is_added_after_concurrent_removals` reached the 300 s timeout inside one request to etcd.

**Cause.** The test kills two replicas and at once asks etcd to remove them. If one of them led Raft, the proposal is forwarded to it and lost, and etcd never answers.
The harness sent the request without a timeout, so the test's loop could not repeat it. The product's requests have one.

**Fix.** Every request of the harness to etcd has a timeout, and the loop repeats one that has timed out. The two replicas are exempt from eviction, which would add a voter for another reason.
The assertions are unchanged.

**Test.** With Raft's leadership moved to a replica that is then killed, the test hung in 2 of 2 runs before the fix, and passed in 2 of 2 after it.

**Cost.** None in the product.
