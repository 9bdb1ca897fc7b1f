# Files whose only reader is slow

## The problem

With two copies of each file, a dead and a 20 times slower machine often share one. No backup can help, and a retrain under
several faults took 16.5 to 24.8 s on 200 machines, against a target of 15.

The floor was measured on one machine that ran for 5 ms of every 100, with nothing else to do:

| Work | Full speed | Throttled |
|---|---|---|
| Loading one file of 131 MB | 0.18 s | 3.1 s |
| Loading two | 0.28 s | 4.7 s |
| Fingerprinting its 50 files | 0.19 s | 2.6 s |

In a retrain, such a worker's profile had 30% loading, 25% fingerprints, 18% event loop and 10% evaluation.

## What was tried

26 machines in one site, so that every two share about two files: one dead, one slow, 2% of the parts delayed, and the leader
frozen. Each run drew other victims. The changes were not timed one by one.

| Changes | Seconds |
|---|---|
| A begun load can be abandoned. A worker with under a quarter of the median load computes no Hessian. Round 1 does not await a slow worker's fingerprints, and awaits its files for as long again as the others took | 20.6, 15.5, 18.7 |
| A lagging worker first loads the files without a faster reader. Round 1 closes without them, and round 2 awaits them. A client polls for 1 s instead of 5 | 17.6, 18.0, 15.4, 14.2 |

On [800 machines](../measurements/eight-hundred-machines.md) it then took 17.4 to 18.9 s, with up to three such files on one worker. **The target is missed.**

- **The Hessian's sample has a fixed size,** so a worker with one file needed 4 s for round 2. Without it, that is 0.6 to 1.2 s. The
  rule uses the load and not the speed, because a new leader does not know the speeds.
- **A client's long poll hung on the frozen replica** for up to 8 s, and in one run read the model 3.5 s after its publication.
- **One round of speculation is free, and more are not.** With the files absent from round 1 only, the retrain still took 3 rounds.
  Absent from three, it took 5, the last one pooled, for which the slow worker then needed 4 s. So later rounds wait for a slow
  reader that makes progress, until the retrain's age has doubled, and for at most `minor_timeout_seconds`.
- **Waiting for silent readers too was wrong:** a frozen worker then held up three rounds for 23 s instead of under 8. Waiting for
  3 s of silence took 11 s, and did not help. The slow worker had not been silent: its inventory had not reached the new leader.
  It now sends that without listing first, and the round awaits it.
- **Omitted splits look like progress.** When backups had covered most of a slow worker's splits, it seemed fast, and its last one
  waited about a second. It now stays slow until the next request.

## Slow workers with unusual data

24 machines, of which 2 are slow; their files have healthy second readers. The target is 1.5 times the undisturbed 5.3 to 5.9 s.

| Fingerprints of a large file | Seconds |
|---|---|
| 16 pages instead of 64, one thread | 8.8, 9.6, 8.9 |
| The same, holding a decoding permit; with the fix for omitted splits | 8.7, 7.6, 10.2 |
| 8 threads | 9.2, 11.4, 8.8 |

**The target is missed,** by 1.38 to 1.85 times in the second row, which is today's behaviour. The permit was meant to free a core,
but local loads take none, so it did nothing and was removed. Eight threads delayed the worker's event loop by up to a second.

The backups cost about 1 s. The rest has two causes. Spread over their peers, the unusual files no longer make the workers look
unlike, so the optimizer takes 3 or 4 determinantal rounds instead of a pooled one and a check. And a round that may publish
awaits the slow workers' fingerprints, for 0 to 2.3 s more. Dropping that wait would leave a stale second copy undetected, so it stays.
