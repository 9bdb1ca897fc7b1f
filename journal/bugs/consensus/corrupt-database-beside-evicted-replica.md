# One corrupt etcd database beside an evicted or lagging replica stops all reads (open)

**Found by** a model that wrote none of the code, testing the replicas' recovery.

**Symptom.** One of three replicas was evicted. The others were stopped, and one bit of one etcd database was flipped. After a restart of all, every replica
answered 503 until the corrupt one was emptied. Nothing is lost.

**Cause.** The two databases differ, and the third replica [cannot break the tie](lagging-replica-copies-corrupt-database-and-outvotes.md), because it would receive a copy of one of them.

**Failed attempt.** Evidence outside the vote was to decide. A member whose values fail their checksums already discards its database. In a prototype, so did one whose database
differed from its peer's and whose head preceded the one in its replica's archive. Three replica processes with etcd 3.4.23 had 60 s to serve a confirmed schedule:

| Damage to the newest record of the head | Without the prototype | With it |
|---|---|---|
| A byte of its value | Served after 6 s | Not run |
| Lost, after the archives had indexed its commit | 503 | Served after 9 s |
| Lost, with both archives as after a crash before the indexing | Not run | 503 in 2 of 3 runs. The third served the right schedule after 20 s, for an unknown reason |
| A bit of its `create_revision`, as in the original case | 503 | 503 |

In the third row the damaged database has valid checksums, and the head that both archives show. It passes every check that the intact one passes, so those checks prove no database
complete. The leader's and the membership's records have no counterpart in the archive at all.

**Why the partial gain was not kept.** An archive can be ahead of an intact store, as after a restore or on the disk of an abandoned one. Beside a corrupt peer, the rule would then discard
the only intact database. That case was not run.

**Not tried.** Rebuilding a database from etcd's checksummed log. The log reaches back only to a snapshot, whose content is the database itself.

**Test.** The last case of `test_replica_that_is_behind_the_log_does_not_vote_with_a_copy_of_a_damaged_database` in `tests/storage/consensus/test_damaged_database.py` is an expected failure.
