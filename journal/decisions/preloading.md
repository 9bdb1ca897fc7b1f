# Loading before the plan

## The problem

With 20,000 files on the disks of 800 workers, loading started 1.9 to 3.4 s after the POST. The target is 0.7 s, of which three
wide-area messages take 0.35. The leader needs every inventory before it can plan, and planning alone took 0.65 s on a fast core.

| Option | Assessment |
|---|---|
| Plan faster | Done as far as it was cheap, to 0.4 s. No pass dominates the rest |
| The leader answers each inventory with a few unclaimed files | Not built. No file is read twice, but it takes a new message and another round trip |
| **Each worker starts on a random 30% of its share** | Chosen. It reports those splits as cached, which the scheduler already honours |

Two holders choose the same file with a probability of 15%, so at most 2.3% of the bytes are read twice. The loser forgets its copy
when the session ends. Otherwise a new leader would see two holders, change most workers' splits, and void their cached Hessians.

A worker cannot know which small files the leader will pack, so it starts on none of those. On shared storage it lists nothing,
and also waits.

On [800 machines](../measurements/eight-hundred-machines.md), the last worker started after 0.61 to 0.85 s for 20,000 files, and after 0.30 to
0.34 s for a window. The first version counted preloaded bytes against the first deal, so queues ran out at once: the median
worker sent its first part after 1.1 s of a 3 s load.

## The leader's state as arrays

`benchmarks/leader_scale.py`, 800 workers with their own disks, on a busy machine. Milliseconds of the leader's Python for one warm
retrain and its renewal, from a sampling profiler.

| | 20,000 files | Window of 76,800 |
|---|---|---|
| Before | 6,000 | 5,030 |
| Admitting parts, with masks instead of four sets of integers | 675 to 420 | 1,065 to 565 |
| Summing the load reports, cached for each snapshot | 98 to 58 | 475 to under 45 |
| Classifying queued splits by volume | 225 to 55 | |
| Skipping shards whose copies are all equal | 282 to 68 | |
| After | 4,470 | 2,880 |

That benchmark had never finished with own disks, because its workers sent no fingerprints.

With 4,000 workers on shared storage, two costs were quadratic. A slow or full worker ranked every reader for each split that it
was offered. And the state machine read the clock after a long step, and took its own backlog for the workers' silence. It now
uses the time at which its batch of events was taken.
