# The livelock of rebalancing

On 200 machines, release 0.2.0 left a retrain unfinished after 149 s. Six frozen machines had made the rounds await every
split. They were back when the request of round 6 reached another site 1.6 s after the nearest one. That site had no fault,
but got 2,567 allocations, and the round was reopened 18 times. The release's own simulation had never shown this.

`experiments/rebalancing/livelock.py` runs the release's leader with 200 simulated workers in 4 sites. Each has 25 files, and
each file two readers. Six workers are frozen for 20 s, and one other site then gets one request 1.6 to 1.75 s late. Times
are virtual, and allocations count from the late request.

| Conditions | Seed | Seconds | Reopenings | Allocations |
|---|---|---|---|---|
| The script's defaults | 0 | **unfinished after 200** | 28 | 4,022 |
| The same | 1 | 43.2 | 2 | 299 |
| No late request | 0 | 24.6 | 0 | 0 |
| Workers send `allocation_number` | 0 | 67.8 | 5 | 911 |
| No freeze, and the request of round 2 is late | 0 | 29.7 | 1 | 365 |

The unfinished run makes 22 allocations a second, and the real one made 37. One seed does not show that `allocation_number`
would have prevented it.

## The loop

This is our reading of the real events and the code.

1. The late site's workers count as silent. The first to report receive all their silent peers' splits, 46 instead of 25.
2. They have answered by then, so the new splits need the round to be reopened.
3. They exceed their memory, stream and look slow, and are drained onto workers that have already answered.
4. Those load into the pages of the splits that they lost, which the leader still takes for cached. Step 2 follows.

## What it took

Each row adds to those above it, except as noted. The values are for seeds 0 and 1.

| Model | Seconds | Reopenings | Allocations |
|---|---|---|---|
| Room for 37 splits, new pages 5x and streaming 3x slow; round 3 is 1.8 s late, with no freeze | 15.2, 16.4 | 1, 1 | 118, 115 |
| A freeze of 70 s first, so that the late round is awaited | 74.0, 74.1 | 0, 0 | 0, 0 |
| A freeze of 20 s; arrivals spread over 0.4 s; a move restarts the Hessian | 36.3, 43.3 | 1, 1 | 389, 388 |
| Lost splits give up their pages, and every later load is 3x slow | 36.4, 39.5 | 1, 1 | 438, 459 |
| The measured spread of 0.15 s; progress resets after an answer | 46.4, 45.1 | 1, 1 | 155, 231 |
| A latency of 0.22 s instead of 0.08; the real order of eviction | 52.3, 48.4 | 1, 1 | 184, 124 |
| A latency of 0.35 s | 35.2, 33.8 | 2, 2 | 280, 331 |
| Computing is 2.5x slow beside loads | 34.8, 33.9 | 2, 2 | 313, 334 |
| Room for 31 splits, and no spare pages | unfinished, 43.2 | 28, 2 | 4,022, 299 |

The first guess, that memory limits and a late request suffice, was wrong. When a whole site returns at one instant in a
Hessian round, nothing moves. With any spread, the 1.6 s cost about 10 to 30 s in every model above.

The last three rows are fitted, not measured. By its limit, a real worker had room for 37 splits, though those with 29 to 33
were drained too. So the simulation shows that the policy can fail to terminate, and not how often it does.
