# Firing the schedule exactly once

Partly superseded: [snapshot patterns](snapshot-patterns.md) now order and discover snapshots, and [the control state machine](control-state-machine.md) fires the schedule.

The due time is stored in the transaction that queues its retrain, so a failover can neither lose nor repeat a firing.
What remained was what to store, given that successive leaders' clocks differ. The options were compared by reasoning;
`test_each_due_time_fires_once_across_restarts_and_clock_jumps` checks the chosen one.

| Stored | Problem |
|---|---|
| The highest due time fired | A leader whose clock is 3 hours ahead suppresses the next 3 real hours; one a year ahead stops the schedule |
| The names of the snapshots submitted | A pattern that repeats, such as `%H`, fires for one day only |
| The last 100 due times fired | Chosen |

With a set, a leader that runs ahead submits a future snapshot, which waits for its marker and runs when it appears; the
hours in between still fire. A leader that runs behind finds its due time in the set. If it does not, because that hour
was skipped, it still does not submit a snapshot older than the one in service.

A late snapshot is submitted at its due time and shown as pending, not held back inside the scheduler: an hour that
never arrives is then visible in the list of retrains.

The deadline counts from the submission, not from the due time. Counting from the due time was the first plan, but a
schedule enabled at 40 minutes past would start beyond its deadline and drop slow shards for no reason.

## Directories that are not snapshots

Discovery took the name that sorts last. A complete `backfill/` sorts after every date, so it was published, and as the
stored last snapshot it then hid every later hour. The broken assumption was that all names have one order.

| Option | Problem |
|---|---|
| Ignore names without a number | `backfill-2026` and `hour-7-copy` pass |
| Order by modification time | A copied or restored old hour becomes the newest |
| Follow the most frequent form of name | A long backfill outnumbers a root with short retention |
| Follow the previous snapshot's form while it occurs in the root, then the published one's, then the most frequent | Chosen |

The cost showed in the acceptance run, whose schedule went from dated names to `next-1`. One such name is
indistinguishable from a backfill, so the schedule [only reports it](../bugs/control/schedule-ignores-renamed-snapshots.md).

Searching every subdirectory for markers would find nested snapshots, but would also take one finished shard directory
of an incomplete hour for a snapshot. So the depth comes from the previous snapshot, or from `key=value` names.
