# Catalogs, and the check before publication

Partly superseded: in [the control state machine](control-state-machine.md), changed files start an attempt under the same retrain id.

This replaces the design in [snapshot-survey.md](snapshot-survey.md).

## The problem

Every submission listed its whole window, although 23 of 24 snapshots had been listed an hour earlier. The check for
changed files gave up after 5 s, and ignored a snapshot that had *fewer* files. Both published models of rows that the
storage no longer held.

## Decisions

**The cache is optimistic.** A submission takes its older catalogs from each model's last window. A stale one is found
by the check, and the id becomes an alias. A repeated id may never run, so it is listed in full at the submission.
Validating the cache by directory or marker times was rejected: neither changes when a file is overwritten in place.

**Confirmation.** A listing confirms the files only if it started after the last load. An outage neither gives nor
revokes a confirmation, so rows that were confirmed are published without the storage, and others wait. Any timeout
would bring the fault back for a slower listing. A deleted file blocks only a model that includes it. Fewer files do not
start a new retrain, because a rewrite under the old marker looks the same.

**Ids** follow each file's version. On an object store that is no longer the modification time, so a listing also has
the digests of format version 2, which are used if a stored record has that id.

**A window looks back 2N snapshots.** Without a bound, one bad day made every submission list the whole history, and
gave a week-old hour the weight of the previous one.

**`train` crosses midnight only through directories that are dates.** Climbing through every `key=number` was the first
idea; it would make `customer=2001` an older snapshot of `customer=2002`.

**The null site partition is read by any site.** It is in the one shared root, so every site can open it.

**Spark's dynamic overwrite.** With PySpark 4.3.0 on a local disk, `mode("overwrite")` under
`partitionOverwriteMode=dynamic` wrote no `_SUCCESS` anywhere, even when the job named the hour's directory. The writer's
option `static` restores it, and the guide's job now sets that. Taking the absence of `.spark-staging-*` as a marker was
rejected: a copy in progress, or the first of several jobs, looks the same, and would be published with coverage 1.

## Measurements

`benchmarks/catalog_listing.py`, on three cores of a busy machine and a local disk. Seconds, as the range of three runs;
the versions were not alternated. The times exclude the read of the feature names.

| Window | Submission | Check | Without a cache (one run) |
|---|---|---|---|
| 20,000 shards in a manifest | 0.12 | 0.01 to 0.02 | 0.14 |
| 24 x 3,200 shards in manifests | 0.03 | 0.04 to 0.05 | 0.47 |
| 20,000 files | 0.36 to 0.47 | 0.33 to 0.42 | 0.46 |
| 24 x 3,200 files | 0.05 | 0.93 to 1.01 | 1.00 |

20,000 files miss their budget of 0.3 s. In a profile, two thirds of the time were the directory listing.

Running in a thread does not protect the event loop from one long C call. The longest stall at 25 x 20,000:

| Step | Manifests | Files |
|---|---|---|
| Eight threads, one encoder and one decoder call for each snapshot | 294 ms | not run |
| One thread, batches, and reuse of unchanged catalogs (the check of manifests: 2.5 s to 0.25 s) | 14 ms | 247 ms |
| Tuples instead of a list for each shard, and no sort of all entries | | 232 ms |
| An unchanged listing is freed at once, not with the whole window | | 38 ms (114 beside other tests) |

So blaming the garbage collector was a wrong guess: the stall was deallocation. Batches cost time: 20,000 shards took
0.09 s with single calls. 500,000 in *one* snapshot still stall the loop for up to 180 ms with a manifest, and 430 ms
with files.
