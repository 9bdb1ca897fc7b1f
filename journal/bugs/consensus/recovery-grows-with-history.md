# An emptied replica's recovery grew with the history (partly open)

Found by the long fault run, in which replicas needed more than its limit of 60 s to become ready after the loss of a disk.

## Cause

A replica copied every retained blob before it rejoined etcd, and fsynced the entries one at a time.

## Fix

The catch-up exists to put back on a majority whatever the lost disk had acknowledged. A blob that a majority of the
configured replicas lists is already there, so it is now fetched after the replica is ready. Every other blob is still copied
first. If one of the holders loses its disk before the background copy ends, the blob is no longer on a majority, and that
replica's catch-up copies it. So replacing each disk in turn, as soon as the last replica is ready, loses nothing.

Entries are still all copied first, now with concurrent fsyncs. The background copy takes 100 versions at a time, and
asks one peer after the other for all their blobs.

## Test

`test_catch_up_restores_every_file_that_is_not_on_a_majority` and
`test_records_survive_the_loss_of_each_disk_before_any_background_copy` in `tests/storage/test_repair.py`.

## Cost

Seconds after the start of an emptied replica, with 3,000 versions and 9,000 blobs. The three replicas shared one process,
without etcd, on a machine with a load average of about 45. Each row is one run.

| | Serves the head | Has every record |
|---|---|---|
| Before | 23.9 | 23.9 |
| Deferred blobs | 7.0 | 84.1 |
| Also concurrent fsyncs and one peer for a batch | 2.7 | 26.1 |

One cluster of `long_run --seed 71304 --clusters 2`, with 3 replicas and a worker for each shard, then met the recovery limit
and P1 to P5 through 216 faults and 4,144 versions. It still failed, because uvloop logged four unretrieved
`ConnectionResetError`s from TLS handshakes. The repairer then asked all peers about 16 blobs at once, and cancelled the slower
requests, which may have caused them. It now asks about one blob at a time, as before. The run was not repeated.

The time to readiness grows with the blobs while another replica lacks them too. A ready replica that is still copying cannot be
backed up on its own.

## Open: the entries

A year of one hourly model, at three rounds and a renewal, is 35,040 entries. With 400 features, each has 14 kB and they fill 554 MB;
the names of 800 shards would add to that. With such a history, written by a restore, an emptied replica of three processes was
ready after 57 s, on 3 shared cores of a machine with a load average of 70 (one run). The other two published a model meanwhile.
So the cost is about a minute for each model and year, during which one more failure stops the cluster.

Entries that a majority holds could be deferred like blobs, with the same argument for P2. That was not built, because `outcomes/` is derived from
all entries. Without it, a replica would take a finished retrain for a new one and repeat a promotion, so it could vote, but could neither lead nor
answer every read, and would still be unready. Copying `outcomes/` first also grows with the history.

`test_work_before_an_emptied_replica_is_ready_does_not_grow_with_the_history` in `tests/storage/test_known_issues.py` is an expected failure.

## An emptied replica delayed the others' restart

`long_run --seed 71304 --clusters 2` ran on `2461764`, with all 8 clusters at once and a load average of up to 94 on 32 cores. Two clusters of five
replicas missed the limit of 60 s after a restart of all with empty disks. In one, copying 4,237 versions took 59 s, and the others waited all that time.

**Cause.** A restart needs every replica's report of its disk, and a replica reported only after its copy. The copy also fsynced each retrain's
outcome file and its directory in turn.

**Fix.** A replica without an etcd log reports that before it copies. The report is the one that it would give later, and its member cannot start, so
the start rule is unchanged. The others copy from all peers before they vote, so they have whatever the emptied disk had acknowledged. The outcomes
of a page are written concurrently, with one sync of the directory, and still before their entries.

**Rejected.** Reporting an old disk early too, as one that cannot start. The start rule would count it as faulty, and could then accept a copied
database although this disk has an intact one.

**Test.** `test_emptied_replicas_that_are_still_copying_do_not_delay_a_restart` in `tests/storage/consensus/test_recovery.py`, with 3 and 5 replicas.

**Cost.** None measured. The catch-up of 1,500 published versions took 3.8, 5.7 and 5.7 s, against 9.0, 11.8 and 6.0 s before (three replicas in one
process, both commits at the same time, load average 30).

## A restart of all replicas made an emptied one copy every blob

The same run on `7fa0848`, at a load average of about 100, again failed in two clusters of five replicas. The others now served after 4 and 29 s, but the two emptied
replicas were unready after 60 s. I had blamed the entries. The kept disks showed otherwise: one had 11,120 blobs and no entry.

**Cause.** The first attempt ran while the peers were still starting. With one or two inventories, no blob appeared to be on a majority, so the replica copied them all,
in an attempt that could not succeed. Meanwhile its reason named those peers as unreachable.

**Fix.** Nothing is copied until enough peers have answered, and the reason then says that the copy is running.

**Test.** `test_peer_that_starts_late_does_not_make_the_catch_up_copy_every_blob` in `tests/storage/test_repair.py`.

**Cost.** A replica that waits for an absent peer no longer copies from the others meanwhile.

## Three replicas each copied the same blobs

On `db10386`, again at a load average of about 100, two clusters of five replicas missed the limit. In both, the files' times show that a third replica
had been emptied under a minute before the restart, and had fetched few of the 13,000 blobs in the background. So they were on two disks, and three replicas copied them
all before voting, which took the first 43 and 58 s. One such copy would restore the majority.

**Fix.** A replica copies the required blobs in a random order, in at most 16 batches, and fetches the inventories again after each. It omits what a majority then lists, which is the
rule of its first inventories, so the argument for P2 is unchanged.

**Not changed.** The background copy starts only between uploads, but does not pause once it has begun. One sync of the directory for 16 blobs wrote 1,088 instead of 664 a second,
but peers would count blobs that are not yet durable.

**Test.** `test_replicas_that_catch_up_together_share_the_copy` in `tests/storage/test_repair.py`.

**Cost.** Up to 15 further listings of each peer's blobs, if more than 256 must be copied. Each can wait 1 s for a frozen peer.

The entries are now copied [in bulk](../../decisions/bulk-catch-up.md).
