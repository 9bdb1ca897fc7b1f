# One authority for each shard's files

Replaced by [sealed shards](holders.md).

## Problem

Without a root or a manifest's hashes, a shard's files were whatever the connected holders agreed on. So a snapshot's content depended on who
was connected, and a timeout counted as agreement. A stale standby was trained on while its primary was down, a moved file counted twice after a
pause of 10 s, and a file outside the manifest went unnoticed after a slow listing. Each fix had added state for moved, grown, deleted or repeated files.

## Decision

- A shard's *designated worker* registers its files and hashes, from a disk with the marker. The control state stores that. A standby only matches it.
- The designation is in the credential: its name is the shard's, or `credential worker` signed it in. Replicas have only a public key,
  so they cannot tell that a credential is a shard's only one. A configuration key would have added a step to the documented way of adding a shard.
- After any new registration, each designated worker of the snapshot confirms its own by a later listing. An unconfirmed shard is missing data.
- A registration verifies copies only if its worker has listed the shard since the retrain's request. [The next section](#a-registration-records-its-request) replaced
  the earlier waits, which the sections after it still describe as they were decided.

## A registration records its request

Attempts, probes, follow-ups and failovers each had their own rule for a stored registration, and eight wrong answers came from them. Now
`ShardRegistration.confirmed_revision` is compared with the retrain's `request_revision`, and nothing else tells them apart. The [manual](../../docs/manifests.md#listings-of-designated-workers) has the rules.

| Choice | Why |
|---|---|
| The stored revision is the listing retrain's `request_revision`, not the cluster's revision at the write | Another model's retrain can store a listing that began before a later request arrived |
| A shard without a valid registration is a placeholder at its upper bound | An unseen correction may have more rows than the registered files |
| Unconfirmed registrations are stored in a field of their own | They must show later losses, and a leader of release 0.5.0 must not use them |
| The last listing follows the last round, instead of overlapping it | A round is known to be the last only once it is combined, and a listing in every round would cost each a hung worker's timeout |
| A lost file is barred to standbys for good once another shard registers new files | Those may have its rows under another hash |

A listing with new content is a correction, even if it also lacks files. A compaction of ten files into two gives the same listing as a partial copy of a compaction
into three, so only the marker can tell them apart. The reverse order is ambiguous too: an output that is listed beside its inputs, which are then deleted, equals a late
file followed by a loss. It counts as a loss, which delays a retrain but overstates no coverage.

A worker repeats its last listing of an attempt to a new leader. If a request joins that attempt, and the leader fails before its next round, that listing counts as
later than the request. The listing before the outcome corrects this, unless the worker also goes down before it has listed again.

## What could not be deleted

The plan was to delete the second listing and all comparison among copies. Both remain in a smaller form, and the code did not shrink to the planned 600 lines:
`comparison.py`, `copies.py` and `listing_check.py` had 880, and their six successors have 847.

| Remains | Why |
|---|---|
| The confirming listing | A registers, a file moves to B, and B registers. Both listings are true, and the rows are in both. Only a later listing of A shows that |
| A pool with a manifest of row counts | It is a documented deployment, and a pool has no designated worker. Any copy that matches the manifest counts, and two different ones make the file missing. [See below](#a-pool-with-only-row-counts-has-no-authority) |
| A file that is lost during an attempt stays in its list | Registering the shorter list would report full coverage while retention deletes an older hour |

## A pool with only row counts has no authority

Take two versions of a file with equal row counts and weight sums, a request with those sizes, and one worker that has the first version. The
cluster's input is the same whichever version is current. So any rule either trains on a sole stale copy, or refuses the healthy one.

| Option | Result |
|---|---|
| Refuse such a request | Every healthy pool that follows the documentation of 0.4.0 stops training |
| The first copy registers, or that of a worker chosen by name | It deletes the comparison, but the order of connections or a name then publishes a stale copy, where two different ones now delay the retrain. A sole stale copy still passes |
| Store the hashes of the first retrain | A correction with the same row count is rejected, and the stale copy is the one that matches |
| The newest modification time wins | Copying a stale file gives it the newest time |
| The shard's `fingerprint` is the authority | It is optional, samples a file above 64 MiB, and can be computed only by a worker with the whole shard. It already rejects the copies that it can |
| Requests carry each file's hash | It changes the stored request, and helps no request that omits them, so the comparison remains. A root with only manifests already does the same |

The comparison therefore stays. It never chooses among copies: it only makes a file with different ones missing.
`test_sole_stale_copy_in_a_pool_is_rejected_although_the_leader_has_no_data_file` shows both remedies: the `fingerprint`, and a root with only manifests.

## Wrong guesses

- **An emptied disk with the marker should hand its shard to the standby.** I built that, and undid it: an operator who deletes a shard's bad files gives the
  same input, and the standby's copy would have returned in every later retrain. The marker decides, and the error says to delete it.
- **A shorter listing is always a loss.** A compaction that writes its output first registers both versions, and then shortens the list. An existing test
  showed the rows twice. After any replacement in an attempt, a shorter listing registers.
- **Equal hashes are no change.** The seeded test of moves, faults and failovers moved a row away and back while its shard was unconfirmed, and it
  counted twice. New file versions of an unconfirmed shard now count as a change.
- **Rejecting a copy stops its use.** Its worker kept the tasks that it already had. They are now withdrawn.
- **A worker that is not connected is down.** After a leader's restart, a designated worker with a corrected disk connected 2 s after its standby, and the
  standby's rows were published: 20,000 in all instead of 21,000. Now no plan is built for the disconnect grace, and no round closes while that worker is connected
  without a listing, up to the straggler timeout. Delaying only the round would let a stale copy's invalid rows fail the retrain. A resumed attempt does not wait, because its list is fixed.

## Cost

- A standby cannot supply a snapshot that its designated worker never saw, nor one whose other shards were registered after that worker died.
- A designated worker whose disk hangs blocks its standby until it is stopped.
- A refilled disk that gets its marker first defines a shorter shard in the next retrain. Before, a connected standby failed that retrain.
- While a designated worker is dead, each new attempt on a snapshot that it registered starts 5 s later, if a standby has copies.
- One control write before the first round. Not measured.

A correction that only the designated worker received, and that it did not register before it died, is invisible: the last registration stands.

## Damage that equals healthy data

| Case | Now | Why no more is possible |
|---|---|---|
| A half-written first snapshot | A deployment waits for its marker, unless `trust_first_snapshot` is set | `cluster up` and `train` must accept plain files, which are the same bytes |
| An emptied remote CSV part | Refused, unless it has the five-digit name of Spark or Hadoop | Spark 2 writes exactly that object for an empty partition |
| A CSV file that is cut at the end of a line | Unchanged | It is a valid shorter table, so refusing it refuses every plain CSV file |

## Closed sites

A file whose path states no site now has the site that loaded it. A window skips an older snapshot after 5 s if that site has no connected worker and
no rows in the newest one. A new leader lacks that knowledge, and waits 120 s as before.

## Tests

`tests/training/test_registrations.py` succeeds `test_repeated_listings.py`, and the tests of moved, deleted and drained files in `test_file_ownership.py` and
`test_shard_files.py`. Two tests that let a standby add files to a designated worker's list are reversed by `test_standby_never_defines_a_shard`.
Tests that expected a stale standby to fail a retrain now expect the designated worker's rows. `test_changing_copies.py` therefore changes only the
standby's disk where a registration is the authority, and no longer accepts a failed retrain.

The seeded test passes on 120 seeds. With every confirmation forced to succeed, it fails on 19 of 20.
