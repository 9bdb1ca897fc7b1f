# The reader of etcd's log counted a member whose addition etcd rejected

**Problem.** etcd commits a membership change before it validates it. After two additions of one peer URL and one removal,
`read_log_state` had a voter that etcd did not list, so recovery would wait for a larger quorum than exists.

**Options.** Asking etcd needs a running member, which recovery does not have yet. Its database may be behind the log's commit
index. Rejecting only duplicates among the log's entries misses a URL that was added before the last snapshot.

**Decision.** `etcd/membership.py` replays the changes under etcd's conditions: an id is not reused, a removal, update or promotion
needs a member, and peer URLs are unique. The URLs and removed ids at the snapshot come from the version 2 store in its file.
Only etcd 3.4.23 was run.

**Test.** `test_rejected_membership_change_adds_no_voter` in `tests/storage/consensus/test_member.py`, with and without a snapshot.
