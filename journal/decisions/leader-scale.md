# The leader's own cost with many workers and files

## The problem

Loading should start within 0.7 s of the POST for 800 workers and 20,000 files. Wide-area messages take 0.35 s of that.
`benchmarks/leader_scale.py` (a real replica and relays; workers with the real `Session` and a timed engine) first showed
1.5 s on shared storage, and 2.2 s with two copies on the workers' disks. The leader used 0.9 to 1.0 cores during loading.

The numbers of the next two sections are from a busy 32-core machine. The same code varied by up to a factor of 2 between runs.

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

## On an idle machine

32 EPYC cores, two of them the leader's, `--layout shared --worker-processes 24`. A semicolon separates the retrains of one run.
The last delay of each precedes the renewal, and includes the publication. The runs did not alternate, and each had another
machine, whose listing times differ by up to a third. So the differences between the rows are not gains.

| Workers, files | Run | The last worker starts loading, s | Between rounds, ms | Longest stall, ms |
|---|---|---|---|---|
| 800, 20,000 | First | 1.07; 0.96 | up to 218 | 342 |
| | Final | 0.80; 0.79 | 56 to 122 | 158 |
| 800, window of 76,800 | First | 2.13 (all new); 0.79 | up to 335 | 252 |
| | Final | 1.96 (all new); 0.71; 0.74 | 64 to 886; 81 to 132; 86 to 193 | 102 |
| 1,000, 20,000 | Unchanged | 1.13; 0.91 | 87 to 240 | 132 |
| | P, D | 0.89; 0.83 | 69 to 227 | 135 |
| | P, D, S | 1.02; 0.84 | 69 to 187 | 107 |
| | Final | 0.94; 0.86 | 62 to 128 | 82 |
| 4,000, 20,000 | First | 2.10 | 205 to 830 | 379 |
| | P, D | 1.84 | 226 to 681 | 619 |
| | P, D, S | 1.59 | 194 to 382 | 411 |
| | Final | 1.71 | 211 to 309 | 167 |
| 4,000, 500,000 | First: 69 s in all | 14.6 | 380 to 1,055 | 605 |
| | P, D, S | Unfinished after about 110 s | | |
| | P, S: 98 s | 20.4 | 355 to 8,737 | 423 |
| | Final: 76 s | 14.1 | 492 to 2,343 | 574 |

The final code has P and T. Neither was timed alone.

- **P:** no progress report is built between a round's close and the next request. It shares a thread with the commit.
- **T:** a token's signature is verified once. Workers that change paths present their tokens again, and samples showed the
  verification in four of the six longest stalls of the 98 s run.
- **D, reverted:** the request follows a deal of 384 MiB a thread, whatever the pool's size. It saved 45 to 80 ms with 1,000
  workers. With 500,000 files, the queues probably ran out while the rest was being dealt.
- **S, reverted:** a GIL switch interval of 0.2 ms instead of 1 ms, because the loop must regain the GIL after each TLS record.
  It helped with 20,000 files, but both runs of 500,000 were slower with it.

The first runs timed a request from the last message of its kind, even an unused one, which gave impossible delays of 0 to 9 ms.
Their other delays may be too low as well. The probe now uses the last accepted message.

## Open

- **Loading starts after 0.8 s, not 0.7.** Listing takes 0.23 s, three wide-area messages 0.35 s, and planning 0.14 s.
- **500,000 files finish, but stall the loop for up to 0.57 s, not 0.2.** A thread was listing files during each of the final
  run's three longest stalls, and the sampling thread hardly ran, so something held the GIL. The call was not identified.
  No reported stall was a garbage collection. Only one retrain of that size ran in a process, though, and earlier runs
  on three cores, which never finished, had full collections of 1.0 and 2.4 s.
- An undisturbed retrain of 4,000 workers starts 1,400 to 25,000 backups. A part is repeated until the state machine has
  checked it, so a leader that falls behind receives more work: on saturated cores, 800 workers repeated 8,566 parts.
  At most 256 footers are measured at a time, because reading those of all doubtful splits stalled the loop for 0.6 s.

[leader-cost.md](leader-cost.md) continues this with long windows and 500,000 files.
