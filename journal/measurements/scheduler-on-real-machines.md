# The queue and backups on 24 and 200 machines

Workers had 2 vCPUs, 8 GB and 2.5M x 400 regional rows each, with every file on two machines and out of the page cache. Sites
were 80 to 200 ms apart. Processors differed by up to a factor of 2, and the network ran on the machines' own cores.
[performance.md](../../docs/performance.md#real-machines) has the last runs. This entry has the others, and what they changed.

## Spare pages decide what a takeover costs

With spare pages for 25% more rows (`105029d`), 24 machines took 5.8, 5.9, 5.8 and 5.9 s undisturbed, and:

| Fault | 25% spare | 50% spare (`a46953e`) |
|---|---|---|
| One disk at 55 MiB/s | 7.0, **11.1**, 6.3 | 6.8, 6.4, 7.1 |
| A twentieth of one CPU | 7.3, 8.0, 7.2 | 7.2, 7.7, 7.1 |
| Killed in the last round | 6.3, 8.1, **10.8** | 6.6, 6.8, 6.8 |

The second series of kills had an undisturbed hour between its runs (7.1 and 7.0 s), and the first did not.

In both outliers a healthy worker took 3 to 4 s for a round of 1 s. Its log showed 250 to 350 MB of growth and over 1 s of system
time: it had evicted its own backups to get pages, had become their primary, and loaded them again into new pages. Spare pages
also stopped growing with 25% of the machine available, 1 GB below the memory limit. They now grow to half a share, and until
15% is available. Streaming instead of taking new pages was considered, but would stream small data on a machine that other
programs fill. A stall of 2 s recurred once, with two slow workers that held unusual data (11.7 s), and was not traced.

## Several faults at once

200 machines: 2% of the parts delayed by 60 s, two machines dead, two 20 times slower, and the leader frozen after round 1.
The target is 15 s. Every run ended, which two of three had not with rebalancing.

| Commit | Change | Seconds |
|---|---|---|
| `de277a0` | | 20.7, 25.1, 19.3 |
| `1a36815` | Inventories are awaited for 0.5 s of silence. Round 1 need not await a slow worker's fingerprints | 25.8, 27.5, 19.6 |
| `ab2cc3f` | Round 1 awaits them again. Splits without a second copy are dealt first | 16.5, 18.6, 24.8 |

Each row drew other victims, so the differences are only indications.

**A plan that starts too early costs 4 s.** With at most 10% of the inventories outstanding, the leader planned after 0.1 s of
silence, half of the farthest site's round trip. After a failover, that site's cached splits were dealt to other readers, and
nothing is taken back. Removing that case cut the time to 90% coverage in round 2 from 4.2 to 5.1 s to 0.6 to 1.1 s.

**Closing round 1 early was a wrong guess.** In most draws a dead and a slow machine share a file, whose only reader then needs 7
to 10 s, because it has begun two other loads as well. Steps without that file took 6 rounds instead of 3, each with a grace
period. Waiting is faster. What remains is that reader's time, and about 3 s for the failover. Abandoning a begun load that a
backup has covered would shorten it, but a part is indivisible once it has rows of a split. That was not tried.

## 800 workers with small files

Four workers on each of the 200 machines, at `ab2cc3f`. Gaps were not checked.

| Files | Loading starts after | Published after |
|---|---|---|
| 20,000, cold | 4.2 s | 23.7 s |
| 20,000, warm | 1.9, 2.3, 3.4 s | 9.6, 8.1, 9.3 s |
| A window of 76,800, all new | 16.9 s | Stopped in round 4, after 61 s. No warm hour was run |

The target for the start is 0.7 s, and [the projection](../decisions/leader-scale.md) from the state machine alone was 0.85 to 1.1 s. The
rest was not profiled. In round 1, 560 to 790 parts arrived twice, so the leader acknowledged them later than their timeout.

## The simulation at length

At `de277a0`, 4,893 of 5,000 seeds with 2 to 48 workers ran to their end; the others were cut off by a time limit or followed a
violation. Four ended 2.05 to 2.29 undisturbed times after their last fault, against a limit of 2 (seeds 1663, 1722, 1775, 2970).
Two published without a file that the checker considers to have had a live reader (1633, 4100). In 4100, reads
failed on 15 of 48 workers; probably three failures were taken as proof that the file is unreadable. Another 264 had restarted workers,
and met the limit only against a cold retrain. 20 seeds with 200 workers, 5 with 1,000 and 5 with 4,000 had no finding.

At `9b66e1e`, all 5,000 seeds ended without a violation. Three were late: 2.03, 2.12 and 2.38 times (seeds 792, 2754, 2970). Another
274 had restarted workers, and met the limit only against a cold retrain. 20 seeds with 200 workers, 5 with 1,000 and 5 with 4,000 had no finding.
The earlier findings had three causes:

- Three failures were taken as proof against a file. Now only the failure of every reader is. Until then the file counts as silent,
  and each untried reader gets it without a backoff.
- A worker that had delivered many backups became their primary, up to five shares. It now needs room.
- Where nobody has room, nothing was ever given back to workers that had returned. Whatever exceeds 1.5 shares now is.

## Tests that rebalancing passed and backups do not

| Case | Rebalancing | Backups |
|---|---|---|
| Bytes read twice on machines of varying speed | Under 1% | Up to 6%, for a time within 5% of that without backups |
| A standby whose peer's replies are lost, cold | No cost, because both computed everything | One more load: 32.8 s against 18.2 |
| The largest share in a doubled pool | 1.2 times the mean | The same with equal speeds; 1.53 while the new workers fault in pages |
| The largest read of a window's new hour | 1.2 times the mean | The same with small row groups; 1.22 with three for each worker |
