# Sealed shards and arrays of holders

## The problem

Five mechanisms worked out which files the workers' own disks had while a retrain ran: inventories, fingerprint reports, a verification object for each shard,
registrations, and their confirmation. Every inventory was a list of objects, and every shard was compared again whenever anything about it changed.

- With 21,600 files on two disks each, the leader spent 0.53 CPU s on the comparison and 0.66 s on the plan before round 1.
- With 200,000 files, the cluster made no round in 156 s. The planning thread starved the event loop, and replicas were evicted.
- A designated worker's shard had no files until that worker had hashed all of them, and each outcome waited for another listing of every disk.
- Patches to the registrations kept producing new wrong answers, because a shard's files could change at any moment of the state machine.

## The decision

**The machine never learns of a file after it has started.** `ShardLister` asks the designated workers for their listings first. The result is a `ShardSeal`, which the control
state stores by retrain. Other files mean another seal and another machine, which resumes from the last checkpoint as after a failover.

**Every file has one source.** A read there is checked by the file's version, and any other read by a content hash. So a designated worker reads its files as a
reader of the root does, and only its standbys wait for hashes. An inventory is four packed columns. `Holders` joins it with the `FileTable` to one array of indices, and keeps a dictionary only for rejections.

Sampled fingerprints, a shard's one fingerprint and `trust_unverified_copies` are gone. They could reject a copy but never verify one, and each needed its own report.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| When to list | When the attempt starts | At the request, inside the root's manifest: a schedule without a root fires before the disks are complete, a hung disk would block the request, and a retrain may wait in the queue for minutes |
| Rows that move during the listing | List twice, and seal the shards whose listings are equal. All of those held at one moment | One listing: a slow answer can follow a move, so that a row is in two shards. A loop until nothing changes: late shards starve it. A confirmation beside round 1 saves one round trip, but needs the unconfirmed state that caused the earlier bugs |
| A file's identity | Path, size, modification and change time, as in a root | The content hash: the seal would wait for a read of every byte. The cost is that a file which is copied again counts as a correction |
| A sealed file that the designated disk loses | A standby supplies it, while no other shard has changed. The model still has the rows of one seal | Missing data at once: a replaced disk with only its marker blocked its standby |
| Packing 200,000 files with scattered second copies | Pack only files with the same holders: 92,880 splits | Pack by a chosen primary, about 50,000 splits: no other worker could read such a pack, so each straggler would cost a new plan. Not built |

## Measurements

The machine had a load of about 100 on 32 cores, so CPU seconds are more reliable than wall times. "Before" is commit 553cfb5b.

The state machine's CPU seconds from its start to the first request, for 864 workers with two copies of each file. Three runs each, without sockets:

| Files | Before | Holders and packed inventories | Also a table built with array operations, and a cheaper first deal |
|---|---|---|---|
| 21,600 x 148 MB | 0.98, 0.98, 1.06 | 0.55 (one run) | 0.38, 0.49, 0.48 |
| 200,000 x 16 MB | 9.6, 9.8, 11.6 | 4.3 (one run) | 2.6, 3.1, 3.4 |

Eight real designated workers at 120 ms (`benchmarks.leader_real_load --designated --workers 8 --sites 2 --files 32 --rows 64000 --features 20 --hours 4`), the median warm hour
of three alternate runs: 4.15, 4.08 and 3.47 s before, and 3.29, 3.33 and 3.50 s after. The first request is 0.1 s later, and no commit or listing delays the rounds.

`benchmarks.leader_load --round-trip-ms 120 --layout file-shards`, with all processes on 4 shared cores, one run each:

| Files | First request | Warm retrain | Leader's CPU | Longest stall of the event loop |
|---|---|---|---|---|
| 21,600, before | 3.0 s | 16.2 s | 9.7 s | 0.1 s |
| 21,600, after, while the cores were busier and before the array table | 2.4 s | 20.6 s | 12.6 s | 0.2 s |
| 200,000, after | 25.6 s (17.4 s in the first retrain) | 111 s (91 s) | 66 s (53 s) | 2.5 s |

**With 200,000 files the cluster now publishes and keeps its leader, but it takes about five times as long as with 21,600, against a target of 1.3.**
The light workers used 125 CPU seconds of those 4 cores, and the leader got about half a core, so the wall times overstate the gap. What remains:

- Decoding the manifest takes 2.5 CPU s.
- The first deal and its allocations take half of the plan. They do Python work for each of 92,880 splits.
- Allocations were late, so workers ran out of splits and round 1 had 15,117 parts in place of 864. The scheduler's state must become arrays, or the first deal must assign nearly all splits.
- Stalled workers changed their paths and repeated their inventories about 3,000 times, at 7% of the leader's samples. An unchanged inventory now keeps its volume; that gain was not measured.

## Wrong guesses

- "An automatic seal may simply keep every absent file as lost." A file that moved to another shard then delayed the retrain for good. A move is now recognized by name, size and modification time.
- "An operator's request may accept any listing with a marker." A disk that is refilled marker first then defined a shorter shard, although its standby had all files. `released_paths` restores that check.
- "One look after the publication suffices." If a follow-up is abandoned because another shard's worker is down, the corrected rows were never published. The look now continues until that worker returns, or the deadline passes.
- The first listing never arrived, and the tests still passed, because the inventories caused a second seal. A worker has no active link before its first assignment, so its report now takes the link of the request.

## Earlier bugs

Of the earlier bugs' scripts, 29 concern copies, shards or designated workers. All pass, with these changes of behaviour:

| Bug | Now |
|---|---|
| `retrain_publishes_rows_replaced_on_worker` | The correction arrives as a follow-up, so the script, which reads the first model, fails. `test_late_shard_correction.py` checks the follow-up |
| `larger_stale_copy_is_trained_on`, `pool_trains_on_sole_stale_copy` | A pool without hashes is missing data, and the status names `detnewton manifest --write`. The setting that allowed it is refused |
