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
