# The leader's cost with a long window or many new files

## The problem

One new hour of a 168-hour window should cost the leader under 3 s, and 500,000 new files with 4,000 workers under 40 s.
`benchmarks/leader_scale.py` no longer ran, because it unpacked three of `AllocatedSplit`'s four fields.

## Measuring on three cores

800 real sessions with 672 splits each saturated two cores, changed paths continually, and did not finish a retrain in three minutes.
`--scripted-sites` keeps the replica, TLS and the relays real, and scripts the workers inside each relay's process. They never repeat a part,
and they answer a listing request after 20 microseconds a file without listing. All figures here use it, with one core for the leader.

The machine had a load of 20 to 45 on 32 cores, and the same listing took 10 to 16 s. Each row is one run, the first two of each table under a
profiler. The versions did not alternate, so differences below about a third are not evidence. *CPU* is the leader's, up to the end of the renewal.
*Added* is the time to the publication less the workers' loading, rounds and one round trip.

## One new hour: 168 x 3,200 files, 800 workers

| Code | CPU, s | Added, s |
|---|---|---|
| Before (with 1.5 s of the benchmark's own sampling thread) | 27.1 | 21.6 |
| Changes 1 to 4 | 8.8, 9.5 | 6.5, 6.8 |
| Changes 1 to 7 | 8.4, 7.7, 8.3 | 6.0, 5.8, 5.8 |
| For comparison, a window of one hour, before | 5.3 | 2.8 |

Each change's own gain is from the profiles, in seconds of a retrain:

| Change | Before | After |
|---|---|---|
| 1. Workers repeat the listing before the publication | 8.7 | 0.1 |
| 2. Conventions and sums come from each snapshot's arrays | 3.7 | under 0.1 |
| 3. A part's splits become an array once, and known summaries are not checked again | 2.0 | 0.7 |
| 4. A catalog caches what a retrain asks of all its shards; coverage is cached by mask | 0.6 | 0.1 |
| 5. No digest is looked up for a reader of the root, and its holdings skip the comparison | 0.7 | not profiled |
| 6. Two scheduling steps for each report interval in a large pool | 1.0 | not profiled |
| 7. Listings skip the table-format patterns and the merge of sorted names | see below | |

## 500,000 new files, 4,000 workers

| Code | CPU, s | Added, s |
|---|---|---|
| Before | 94.5 | 75.5 |
| Changes 1 to 7 | 66.6 | 51.0 |
| A worker also repeats the listing of the newest snapshot | 53.9 | 44.8 |
| A submission and its repetitions share one listing | 49.8 | 38.9 |

The last cause was in no profile's summary. Planning seemed to take 18 s, while its functions summed to 6. Timing them by thread showed a second
listing beside it: the client had repeated its request after its timeout. The guess had been the garbage collector.

## Confirming the files without listing them

| Option | Verdict |
|---|---|
| Compare only markers and directory times | Rejected on paper: it misses a file that is overwritten in place |
| List a few older snapshots in each retrain | Rejected on paper: a correction could be ignored for days |
| Workers list one snapshot each, and send its digest | Chosen. The promise is unchanged |

A report can only confirm. After a mismatch, an error or silence, the leader lists that snapshot as before. It reads the markers and manifests itself.
This moves the cost and does not remove it: the storage still serves the whole window's listing in each retrain.

## A failover

Each stored table now names its catalog. A new leader rebuilds the catalogs from the tables' files, and uses both if the key matches. The first
retrain of a new term cost 17.1 s of CPU, and its first request left after 9.2 s, against 14.5 s when the old code listed and planned the window.
It lists and plans only the new hour, which `tests/nodes/coordinator/test_long_windows.py` checks. What remains is decoding 537,600 records, computing their
keys, and the summaries that workers send again in a new epoch. A snapshot that the leader cannot list is still planned again.

## Open

- **The 3 s are missed**, and the 40 s are met only as added time. About 3 s still follow the window: a worker names each cached split, gets a task for
  it, and names it again in each round.
- **Relays do not schedule their sites.** Scheduling steps, reports and progress took 1.3 of 9 s in the window before change 6, and about 4 of 67 s with
  4,000 workers. Moving all of that would meet neither target in CPU time. Each worker's contribution must still be decoded, checked and stored (P5).
- A new file costs about 20 microseconds to list and 12 to plan and deal, in a dozen passes over Python objects. Catalogs as columns were not tried.

## Every benchmark runs in the tests

`tests/test_benchmarks.py` found one more broken benchmark: `rivals` submitted snapshots that nothing ordered. `spark_job` needs PySpark, and is
reported as skipped without it. The first version took 445 CPU-seconds, mostly in starting clusters; the five longest runs were then shortened.
