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
