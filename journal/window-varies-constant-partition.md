# A window took another advertiser's snapshots (partly open)

**Found by** a model that wrote none of the code, testing schedules and windows.

**Symptom.** With the pattern `dt=%F/advertiser_id=7`, a window had the snapshots of other advertisers in place of earlier days.

**Cause.** Every number of a name counted as time.

**Fix.** A partition that the schedule's pattern keeps constant is constant in the windows of that model, also for requests. Keys of a time or a run are exempt, because
`dt=%F/hour=23` names the last of each day's snapshots. Without a pattern, nothing tells an id from a counter, so that case is open.

**Test.** `tests/coordinator/test_constant_partitions.py`, with an expected failure for the open case.

**Cost.** One stored field with a default. Such a window has other snapshots than before, and so another retrain id.
