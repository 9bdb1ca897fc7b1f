# The leader's own cost with many workers and files

## The problem

Loading should start within 0.7 s of the POST for 800 workers and 20,000 files. Wide-area messages take 0.35 s of that.
`benchmarks/leader_scale.py` (a real replica and relays; workers with the real `Session` and a timed engine) first showed
1.5 s on shared storage, and 2.2 s with two copies on the workers' disks. The leader used 0.9 to 1.0 cores during loading.

Every number is from a busy 32-core machine. The same code varied by up to a factor of 2 between runs.

## From the last inventory to the first request

Milliseconds of CPU for the state machine alone with 800 workers, including the encoding of the allocations; the least of
three retrains. Each row adds one change. Decoding the inventories costs another 5 ms (shared) or about 50 ms.

| Change | Shared | A shard for each file | A shard for each site | Window of 76,800, 1/24 new |
|---|---|---|---|---|
| None | 478 | 1,099 | 800 | 838 |
| The driver returns a request without polling again | 500 | 1,181 | 844 | 873 |
| The builder records each holding's splits as it goes, and groups only files that can be packed | 336 | 785 | 660 | 729 |
| The request follows the first 256 MiB of the deal; the next step deals the rest of the half share | 243 | 610 | 430 | 700 |
| Cached splits are restored, and tasks built, for a worker at a time | 243 | 517 | 461 | 409 |
| Listed snapshots are planned while the inventories are on their way | 96 | 566 | 412 | 487 |
| Keys are an array, and each is computed on first use | 104 | 617 | 457 | 421 |
| The splits of a volume share one tuple | 89 | 471 | 439 | 399 |

The driver's change and the key array show no gain above the noise. The first stays because a second poll can run the rest
of the deal; the second because it replaces one long C call that built a dictionary of every key. At a quieter moment the
last row read 67, 379 and 299.

**The target is missed.** Before the assignment, listing 20,000 files takes 0.4 s, or decoding their manifest 0.1 to 0.2 s.
What remains of planning is about ten passes of 1 to 3 microseconds a file, none dominant. The guess that the garbage
collector mattered here was wrong: without it the times were the same. Joining the holdings in NumPy was not tried.

## During a round

These changes came from profiles, and were not timed one by one.

- Choosing a backup's worker ranked all 800 readers for each split: 5.2 s in three retrains. A volume's readers are now
  ranked once for many backups.
- Scheduling steps cost another 5.7 s there. They now run every 58 ms instead of every 26 ms at 800 workers. The simulation's
  100 seeds still show no violation and no late retrain.
- Encoding and hashing the record, and listing the files again after the first round, preceded or competed with the next
  request. Both now follow it. Table blobs cannot: the request's digest covers the checkpoint, which names them.

A round of 800 workers and 400 features stores 8.5 to 9 MB, or 38 MB in the largest; a retrain of five rounds and a renewal
stores 89 MB. A late round sends 0.25 MB and receives 9.5 MB.

## 4,000 workers and 500,000 files

Listing one snapshot of 500,000 files takes 8 s, and holds the GIL for at most 71 ms. Table blobs are encoded in batches.

The whole retrain did not finish in 170 s, with the 4,000 workers and 4 relays on three cores. Most workers were then probably
late, and the leader read the footers of all doubtful splits in 8 threads, which stalled its loop for 0.2 to 0.6 s at a time.
At most 256 measurements are now outstanding, so splits that are covered meanwhile are never measured. Collections of the
middle generation took up to 0.16 s, and full ones 1.0 and 2.4 s as overloaded runs were being stopped. That is unsolved.

## Open

When other programs saturated the same cores, a loading round of 4 s lasted 25 s, with 8,566 repeated parts from 800 workers.
A part is acknowledged only after the state machine has checked it, and is repeated at least every 2 s until then, so a leader
that falls behind receives more work. No run on free cores has been made since the last changes.
