# One moved replica kept the other two unready

**Found by** a model that wrote none of the code, testing the operator's tools. Three replicas were stopped in turn, and one got a new address and kept its disk.
After the start, two answered 503 for the whole 150 s, and the quorum ended every 12 s. Nothing was lost.

**Cause.** Only an admission as a learner changed a member's peer URL, and a member that the first quorum needs resumes instead. Raft worked over the
connections that it opened, but the others asked for its database's hash at the former URL, so they were never verified.

**Fix.** Once it has a quorum, and before it is verified, a member replaces its own peer URL in etcd's membership if that differs. The voters do not change.

**Failed attempt.** With one request, 5 of 24 starts with two moved replicas of five took about 17 s instead of 7 s. Raft drops a membership change while another is pending,
and the member was then verified with its former URL. It now repeats the request, and 30 of 30 starts took at most 7.1 s.

**Test.** `test_moved_replicas_that_the_first_quorum_needs_are_verified` in `tests/storage/consensus/test_moves.py`.

**Cost.** Two local requests at each start (not measured). No format changes. A [majority that moves](moved-replicas-never-form-quorum.md) can still fail to start.
