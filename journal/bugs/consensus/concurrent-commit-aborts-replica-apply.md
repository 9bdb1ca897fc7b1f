# A concurrent commit aborted `replica apply`

A model that wrote none of the code found it, changing the replicas through a follower under load. The command failed with "the cluster has not
reached revision N", in 3 of 3 runs with 20 ms added to the leader's fsyncs.

**Cause.** The handler compared the request's revision with the leader's state outside the write lock. A follower can report a commit's revision
before the leader has assigned that state.

**Fix.** The check takes the lock, as those of the other writes do.

**Test.** `test_revision_of_a_commit_that_only_a_follower_has_seen_is_accepted` in `tests/nodes/coordinator/test_replica_requests.py`.

**Cost.** Each poll of the command waits for a commit in flight. Not measured.
