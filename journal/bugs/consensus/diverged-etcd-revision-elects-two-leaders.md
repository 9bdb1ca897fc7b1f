# One flipped bit in etcd's database elected two leaders (partly open)

**Found by** a model that wrote none of the code, testing replicas on real processes.

**Symptom.** After one bit of a record's revision was flipped on one of three disks, two leaders confirmed different models as
one version.

**Cause.** Each member evaluates a transaction's conditions on its own database, and nothing compared the databases. The
checksum of each value covers neither revisions nor absent records.

**Fix.** A member writes a random value, and compares etcd's hash of all records up to that revision with the other members'. It
becomes ready only when a majority of the configured replicas agrees, and stops if it later loses that agreement; the comparison
is repeated every `unresponsive_member` / 2. The random value matters: without it, a member that has lost its last write has the
hash of one that is merely behind. A member need not find out that it is the damaged one. It stays unverified, stops, finds a
running quorum, and rejoins as a learner like any restarted replica.

After a restart of all, only a bare quorum starts, so one against one has no majority. An unverified member says so in its report,
and every further member starts that the start rule allows. `recovery_model.py` finds no loss with that flag always set, for 3 and
5 replicas.

**Failed or rejected.**
- The JSON gateway of etcd 3.4 has no route for `HashKV`, so the local hash comes from the peer port too.
- Exchanging digests through the coordinators would stop a cluster whose coordinator is paused while its member runs.
- Inviting a stopped member by its incarnation, outside the start rule, is unsafe: another replica can return on an old disk before
  the invited one starts, and the two form a quorum of older logs.
- etcd's own corruption check raises an alarm that stops the whole cluster, and in 3.4 does not say which member is wrong.

**Test.** `test_damaged_database_among_the_first_members_is_outvoted` in `tests/storage/consensus/test_damaged_database.py`, with etcd 3.4.23
and 3.5.16. 3.6 and 3.7 were not run.

**Cost.** One write and one hash on every member at each start, twice more in a rejoin, and every 5 s for each replica. Two members
that differ while the third is absent both answer 503.

**Limit.** Damage that occurs while a member runs, and leaves every value's checksum valid, is noticed only by the next comparison.

**Narrowed** by [cluster identity and proven backups](../../decisions/cluster-identity.md): a value that changes without a write is refused at once.
