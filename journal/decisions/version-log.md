# The version log: a hash chain in files, with one key in the store

Extended: the control state is now also [stored under the archive's head](documents-under-the-head.md), which has a [cluster id](cluster-identity.md).

## Problem

Models are kept indefinitely, and etcd must stay flat. A version's model and summary measure 18 kB at 1,000 workers and
100 features, and a month has 3,600 versions. A read must also never be stale, even if etcd itself has been rolled back
by a member that returned with an old disk.

## Options

| Option | Outcome |
|---|---|
| Models and summaries in etcd, records in files | The starting design. Not built: at 30 kB a version it adds 1.3 GB a year against a 2 GiB default quota, and an offline audit would have to parse etcd's database |
| The last N versions in etcd, older ones exported | Not built: two read paths, and a hand-over that has to be made safe on a majority |
| A hash chain of entries, the head in the store, a local SQLite index | Not built: one corrupt page can take the whole index, whereas a corrupt file is repaired by itself |
| The same chain, one checksummed file per entry | **Chosen** |

The entry travels in the same upload as the round's blobs, so it is on a majority before the transaction and costs no
extra round trip. Every entry repeats the published version and both checkpoints, so the head needs no other key.

Model and summary are stored as encoded JSON and served as they are. Re-encoding them would let two releases serve
different bytes for one version.

## Consequences

- The index is a second witness. A replica compares the store's head with its own index and its peers' last reports,
  which it collects *before* the store read. Collected afterwards, a commit in between would look like a rollback.
- I considered advancing a rolled-back store automatically, since the index holds only committed versions. It is not
  safe: the newest version may be indexed only on a replica that is down. It happens only after a restore or
  `--force-recovery`, and the two share that code.
- A restore that must pass a version that readers have seen republishes the model up to that number. A gap in the
  numbers would have needed a special case in every range over versions.
- The index is written after the transaction and before the version is served, so the leader's next round does not wait
  for it. Serving first would be about 10 ms sooner, but a reader could then hold a version that the audit cannot see.

## A month at speed

`python -m benchmarks.history_month`: 3,600 versions with 100 kB records, three replicas in one process, a 10 MiB limit.

| Hour | Resident MiB | Python objects | Bytes in the store | Blobs, MiB |
|---|---|---|---|---|
| 120 | 68 | 50,103 | 132 | 10.8 |
| 360 | 70 | 51,030 | 133 | 12.8 |
| 720 | 76 | 50,197 | 134 | 16.9 |

The object count is flat. I did not find where the 8 MiB went; the allocator's per-thread arenas are a guess. The blobs
exceed the limit by what was written during the last two passes.
