# The reproductions of hangs and memory excesses, after their fixes

Models that wrote none of the code made these scripts, which run the programs as separate processes. Each ran once, on 16 cores of a loaded machine, at `fa0e80d7`.
The first run of the 26 began before that commit's parent, which changes only the length of an id model's steps.

| Check | Result |
|---|---|
| The 26 reproductions of hangs, crashes and memory excesses in release 0.5.0 | All passed, and so did their controls |
| Among them, 100 concurrent models beyond memory | All were published after 65 s, and the workers peaked at 498 MB |
| Among them, 7 retrains of a summarized window | The worker's peak stayed at 366 to 368 MB |
| 14 earlier reproductions for the scheduler, memory and object stores | All passed |
| `python -m tests.faults.long_run --ids --replicas 3 --workers shards --clusters 10 --only 0` | 45 faults, 111 retrains and 6 leader changes, with no violated property. The largest step error was 1.5e-12, and the largest gap 1.6e-8 |

The fault run had relays, and the leader rejected 54 parts of overlapping sums. It does not count the sums that had several parts of one worker.

Not run: 16 million ids through 4 relays on throttled links with lost workers, and 48 consecutive hours of windows beyond memory.
