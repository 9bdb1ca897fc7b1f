# One wrong clock deleted the recent records on all replicas

**Found by** a model that wrote none of the code, testing partitions with a clock eight days ahead. A lagging replica returned while the leader
was cut off. The audit of all three disks then replayed 1 of 27 rounds, all under a minute old.

**Cause.** The repair expired every version up to one that it could not fetch, if a single peer had expired that one. Its own
`expired_version` then was a second vote, which the third replica followed. A lower `max_record_bytes` on one replica had the same effect.

**The same mistake elsewhere.** A record's age came only from the leader's `committed_at`. With a leader whose clock was behind, and no
younger record before its own, every follower deleted its records at once.

**Fix.** A record expires only by the replica's own settings, or on a majority's word. One that a peer has expired and no reachable peer has
is skipped instead: `IndexState.skipped_version` lets the replica count as complete, deletes nothing and is no vote. Each maintenance pass
looks for those records again. A record's age counts from the later of `committed_at` and the time of the entry's file on the replica.

**Rejected.** Only requiring the majority: while one of three replicas is down, a new one would never be complete, which blocks the
removal of the absent one.

**Test.** `tests/storage/test_expiry_votes.py`.

**Cost.** An optional field in `history/state` and in the replicas' state reports, which release 0.5.0 ignores. A restored replica keeps records for
up to one more `record_retention_hours`, within `max_record_bytes`, and so does a rebuilt one unless a majority expires them. One `stat` for each retained
version in each pass (not measured).
