# Sealing a snapshot once

## Problem

Up to 0.5.1 a retrain promised that storage was unchanged at the instant of its publication. No listing can show that, and each attempt to come closer added a mechanism:
a listing after the load, another after the last round, their delegation to workers, a vote of the workers on the marker, a vote of the replicas, and a limit on the restarts
that older snapshots may cause. The last listing and the vote were on the critical path, a storage outage blocked a finished model, and frequent rewrites starved a retrain.

## The promise now

A published model has the rows of one complete listing of each snapshot. A later change is a correction, and arrives as a follow-up.

## Decisions

- **The seal reads the marker and the manifest before and after its listing.** Without the second read, a writer that deletes the marker just after the first one would have
  its half-written directory sealed. The later listings used to hide that race.
- **The leader checks the marker beside each round, and workers do not.** A worker's evidence about a root could only make the leader list again, and the leader's listing sees what
  its own `stat` sees. One call replaces one for each worker.
- **A snapshot without a marker file is listed once more, after its rows are read.** Under `job-commit`, `parent-marker`, `require_marker = false` and `train`, no file's identity shows
  that a writer has started. That listing runs beside the later rounds, and an outage waives it.
- **A rejection, a failure and a new omission each take one more listing,** because a file that is being replaced looks unfit, invalid or absent, and only a publication gets a follow-up.
- **A follow-up needs two equal listings a second apart.** The documented correction replaces files under their marker, and one listing in the middle of that would publish a mixture.
- **Small windows do not use the cache.** With it, a correction of an older hour that preceded the request would be published twice, first without it. Below 10,000 files the listing costs less than a
  wide-area round trip. Above, each cached snapshot costs two `stat` calls. A candidate never uses the cache.
- **The first follow-up has a deadline of its own.** Otherwise a retrain that took longer than the deadline would lose its correction. Later ones share the request's, so endless rewrites end.

What is given up: a leader on a stale mount can publish a snapshot whose marker was deleted. The votes caught that only if most other mounts were current.
The handover to a replica with a current mount stays, because a stale leader would otherwise never start the next hour.

## The type

`SnapshotManifest` has one column for each property of the shards and of the files. The columns are lists, because `formats` must not import Arrow.
Objects for single files are built once, when the planner asks for them.

- **Every round names the blobs of its window's manifests.** They are uploaded with the first round's commit, and expire with the rounds. A new leader opens them and lists nothing.
  That replaces the reconstruction of a window from its split tables.
- **A stored seal has the digest of `[snapshots]`.** Other settings may give other shards or bounds, so a leader with other settings lists again.
- **The digests keep their formulas.** Retrain ids and verdict keys derive from them and are stored, so one digest of the encoding would have retrained every snapshot after the upgrade.
- **Workers get a `Preload` once the marker is seen,** if the model's last snapshot had 1,000 files and no retrain runs. A smaller snapshot takes little time to seal,
  and its assignment follows at once. A request for an unmarked snapshot announces nothing. The gain has not been measured.

CPU seconds of one seal, as ranges over runs on a loaded machine:

| Snapshot | Before | After |
|---|---|---|
| `_manifest.json` alone, 200,000 files | 2.6 to 3.3 | 1.3 to 1.8, and 0.5 for the planner's objects |
| `_manifest.json` alone, 21,600 files | 0.26 to 0.40 | 0.14 to 0.42 |

A listing of the root is no faster: 0.2 s for 21,600 files, and 2.6 to 3.4 s for 200,000, of which the `stat` calls take 0.6 s.

## Earlier bugs

The scripts of 32 earlier bugs about snapshots in a root were run again, and 26 pass. In one of those, the correction can now come as a follow-up:

- `s3_recheck_timeout`: a file is replaced under its marker while the rows load. The script reads the model once, so it fails if it reads before that follow-up is published.

The set-up of the other six is refused with a remedy, because it uses a name that recurs [without a stated time](stated-times.md):

- `window_takes_files_of_previous_cycle` and `revert_to_expired_retrain_ends_due_retrain`: the request.
- `follow_up_publishes_during_pause`: the schedule that is sent to the API.
- `recurring_name_republishes_old_files_without_root`, `recurring_name_trains_on_old_files_of_late_site` and `leader_clock_ahead_stops_schedule`: the configured schedule, at its due time.
