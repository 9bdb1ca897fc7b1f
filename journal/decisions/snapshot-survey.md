# Knowing a snapshot without opening it

Superseded by [catalogs.md](catalogs.md).

## The problem

Release 0.1.0 built a manifest at every submission: it opened each file, hashed up to 64 MiB of it, and stored one entry
for each shard in etcd. That cannot serve 20,000 files. It was also wrong in four ways, each reproduced by a test in
`tests/nodes/coordinator/test_coverage.py` that fails on 0.1.0:

- An unreadable shard was sized from the readable ones, so half of the rows could be missing from a published model.
- Whatever was present, or whatever a stale manifest listed, counted as the whole snapshot. One of 12 files was published.
- A shard's directory counted as complete with its first file.
- Under a manifest without fingerprints, corrected files had the old id. The model in service had a gap of 6e-3 on them.

## Identity

| Option | Result |
|---|---|
| Fingerprints, as before | Reads every file before the workers start. Not tried at 20,000 files |
| Store the listing in etcd | 20,000 entries in each submission. Not built |
| A digest of names, sizes and modification times | Chosen. The stored spec has one size for 1 and for 500 files |

The price is that touching a file makes a new retrain, and that replicas with separate copies of the data restart a
retrain at a failover. Both cost only time.

The leader must list the files again to run the retrain, and may then find others. Failing would lose a scheduled hour
to a file that arrived a second late. Continuing would publish one content under the id of another. The old id therefore
becomes an alias of a new retrain. If files have disappeared, the retrain waits instead, or `rm` would raise the coverage.

A survey of 20,000 local files took 0.77 to 0.96 s on a loaded machine. The first version listed at the submission and
again at the start, so a retrain that starts within a second now reuses the first listing. With 4 workers, which list the
files too, round 1 opened 2.7 s after the submission (one run, 4 cores, load average 18).

## Completeness without a marker

A deployment waits for `_SUCCESS`. `cluster up` must accept a first snapshot without one, so it compares a snapshot with
its predecessors. Options, none of them timed:

- The connected workers' shards. A pool has none, and a worker for a removed shard would block every later hour.
- Only the previous snapshot. Two half-written hours in a row would confirm each other.
- All predecessors back to the last marked one, by shard and file count. Chosen: it needs no stored state, and one marker
  declares a smaller set of shards.

Nothing can show that a first snapshot without a marker lacks a file.

## The process count of `train`

Whole command, 2M x 100 in 16 files, 4 cores of a loaded machine, two runs each:

| Workers x threads | Seconds | Until round 1 is saved |
|---|---|---|
| 1 x 4 | 4.8, 4.3 | 1.6, 1.8 |
| 2 x 2 | 3.9, 3.1 | 1.1, 0.8 |
| 4 x 1 | 4.3, 3.9 | 1.3, 0.9 |

One process loads slowest. The default is one worker for every two cores, and at most one for every 32 MiB of files. The
second limit is a guess that keeps small inputs in one process.
