# The retrain queue and its storage

Superseded by [the control state machine](control-state-machine.md), whose state is [stored under the archive's head](documents-under-the-head.md).

## Keeping the store flat without losing idempotence

A manifest of 4,000 shards costs about 100 KiB of etcd per retrain even when compressed (the slope of the database
before its first compaction, below). Kept, that is 70 MiB a month. But a retrain's id must name the same retrain for
ever, or a late retry by an outside scheduler would publish an old hour again.

| Option | Assessment |
|---|---|
| Keep a small tombstone for each retrain | Grows without bound, though slowly |
| Refuse snapshots older than the oldest record | Needs a total order on names, and forbids backfills |
| Delete the inputs when a retrain finishes, keep 100 records, and look older ids up in the version log | Chosen. The log keeps every final round on disk anyway. An id that never reached a final round is forgotten, and may run again, as a failed one may |

`benchmarks/month_of_retrains.py`: 720 retrains, 3 replicas, 8 workers, manifests of 4,000 shards. MiB, largest node:

| Retrains | Replica memory | Worker memory | etcd memory | etcd database | etcd log |
|---|---|---|---|---|---|
| 60 | 74.1 | 76.8 | 50.5 | 6.9 | 61 |
| 120 | 78.7 | 76.8 | 66.1 | 13.6 | 61 |
| 240 | 79.8 | 77.0 | 98.8 | 25.1 | 61 |
| 480 | 82.5 | 77.2 | 96.5 | 31.1 | 61 |
| 720 | 85.2 | 77.2 | 103.7 | 31.1 | 122 |

The database levels off at what is written between two compactions, which at this speed is a few hundred retrains. The
log is preallocated in 61 MiB files, of which etcd retains two.

The replica's 6 MiB of growth looked like a leak. Two more runs of about 2,500 versions, with 200-shard manifests, found
none. `tracemalloc` showed one step of 1.9 MiB, the interpreter's table of interned strings growing once, and then no
growth. `mallinfo2` showed 18.0 to 18.8 MiB in use from version 700 on, while the allocator's free space rose from 1 to
4.5 MiB. That explains about half of the resident growth. The rest was not attributed.

A longer run kept growing, from 69.6 MiB at retrain 180 to 85.1 at 900, so that explanation was incomplete. A census of
live objects showed one type increasing: `RetainedVersion`, which each maintenance pass builds for every version whose
records are retained. Retention is 7 days of wall time, so a run at speed expires nothing, where hourly operation retains
168 retrains. That run also wrote 27 GB of records. Two runs with 200-shard manifests tested this:

| Retention | Replica memory at retrain 270 | 540 | 900 | 1,080 |
|---|---|---|---|---|
| 84 s, or about 400 retrains, and a pass every 30 s | 56.0 | 58.4 | 60.5 | 60.7 |
| 10 s, and a pass every 3 s | 56.5 | 56.7 | 56.8 | 58.6 |

Memory follows the number of retained versions, so this is not a leak. Both runs have one step of about 1.6 MiB, which
we take to be the table of interned strings again. The benchmark now scales the retention with its speed.

## Which snapshot is newer

| Option | Problem |
|---|---|
| The later submission always wins | A retry of last hour's request kills this hour's retrain |
| The name that sorts later wins, and older ones are refused | `hour-10` sorts before `hour-9`, `cold` before `warm`, and a backfill is impossible |
| Compare numbers if the names have the same form, else the later submission wins | Chosen |

At first an older snapshot always queued, on the guess that whoever asks for it means it. A review found the
counterexample: hour 4 supersedes hour 3, the outside scheduler sees a failure and retries, and hour 3 replaces hour 4 in
service. Refusing only known ids would miss a request that never arrived during an outage. So a snapshot older than a
published or queued one needs `allow_older`, which also keeps backfills possible. The cost is that names such as
`features-400` and `features-100` look ordered and need the flag.

A queue brings head-of-line blocking: a retrain below 90% coverage can stay delayed for ever. It therefore yields after 15 s. The time
doubles with each attempt, because otherwise two retrains that both load slowly could preempt each other indefinitely.

## A snapshot that does not exist yet

The id depends on the manifest, but the request must return an id at once. Such a retrain gets the id of an empty
manifest, which becomes an alias later. It supersedes nothing until then, so a mistyped name cannot end a running retrain.

Starting as soon as the directory has a file would be wrong: the first shard written would be the whole denominator, and
the model would declare full coverage. A waiting retrain therefore needs the marker, unless the shards are configured.

## A snapshot that exists in part

That rule missed a directory that already held some files: they became the whole denominator.

| Evidence of an absent shard | Problem |
|---|---|
| Its worker is connected | A local cluster runs workers for the shards of all snapshots. The id would depend on who is connected, so a retry could publish twice |
| The published model used it | After the removal of more than 10% of the data, nothing would ever be published again. A shard directory with half of its files would still pass |
| Wait for the marker, unless the shards are configured or a manifest exists | Chosen. It depends on the files alone, and a removal needs nothing but the marker |

Local clusters turn the rule off, because their users point them at finished files that have no marker.

The refusal first applied to every older snapshot, which also broke clients that revisit a snapshot with another
penalty. A retry repeats the scheduler's settings, so for release 0.1.0 only a request with the newer snapshot's settings
was refused. That was wrong: any experiment on an old hour then replaced the model in service. The refusal applies to
every older snapshot again, and experiments have [candidates](named-models.md).
