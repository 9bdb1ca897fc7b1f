# After two etcd members crashed, a paused replica copied a corrupt database and outvoted the intact one

**Found by** a model that wrote none of the code, testing the fixes of the replicas' recovery.

**Symptom.** One replica was paused for longer than etcd keeps its log. The etcd processes of the other two were killed while
their coordinators survived, and one of their databases lost a record. The intact replica returned last. A confirmed
`interval_seconds` of 2222 then read 1111 on all three.

**Cause.** The comparison of the databases took every member for an independent witness. A member that is behind its leader's log
receives the leader's database, and then only repeats that vote. Two [earlier](lagging-replica-copies-corrupt-database-and-outvotes.md)
[fixes](paused-replica-copies-corrupt-database-and-outvotes.md) kept such a member from starting in some cases. No start rule can
cover a member that never stopped.

**Fix.** A member knows that its database is a copy. etcd renames a received database over its own, so a hard link to the own one then
names another file, also after a restart (`etcd/origin.py`). The store checks that after every request. A copy is not served, and is no
witness, until it is confirmed in one of three ways:

1. A majority of the replicas has the same hash and is a witness.
2. A majority has the same hash, no member has another, and one witness has run since its own confirmation and reads all its values.
   Its index in memory was built from the confirmed file, so a lost record ends its process. This keeps a cluster available in which
   one replica is dead and another returns from a long pause.
3. All replicas have reported, and fewer than a majority have a database of their own that can follow the log. The faulty minority is
   then among the others. A forced recovery also accepts a copy.

The start rule no longer counts a member behind the snapshot towards a continuous majority, so that it does not replace its database
with one that nothing can confirm.

**Failed and rejected attempts.**

- The first version asked each witness's coordinator. `test_write_that_a_starting_member_acknowledged_survives_an_old_disk` failed,
  because a member whose coordinator is paused must still confirm another. A start now also counts the replicas whose reports showed
  that they can follow its log, because it sends them no copy.
- Accepting a copy whenever the absent witness is behind the snapshot. A corrupt member and its copy form a quorum, and their own
  comparisons can move the snapshot past an intact disk. So a disk counts as a witness to wait for if it [reaches the copy's index](copied-database-blocks-restart.md).
- Discarding every copy and rejoining as a learner is simpler, but one dead replica and one long pause would stop the cluster.
- The inode number instead of a link: file systems reuse it, and it changes when a disk is moved. A moved link has the database's bytes,
  and is joined again before the start.
- Linking after the comparison would adopt a second copy that arrived during it. The link is made first, and renamed afterwards.

**Test.** `tests/storage/consensus/test_database_transfer.py`, with real members.

**Cost.** One request to each replica for every comparison, and two `stat` calls for every request to etcd; not measured. The member's
directory has the new link `own.db`. If one replica is dead, a second one's etcd restarts, and the third is behind its log, the two now
wait for the first or for an empty machine under its name. If the damaged database has been copied, both its holders must be emptied.
