# A window takes another advertiser's snapshots

**Found by** models that wrote none of the code, testing schedules and windows.

**Symptom.** With the pattern `dt=%F/advertiser_id=7`, or a request for such a name, a window has the snapshots of other advertisers in place of earlier days.
Their sampling rates, file counts and unreadable directories also change the window, or delay its retrain.

**Cause.** Every number of a name counts as time. A name alone does not tell an id from a counter.

**Failed attempt.** The partitions that the schedule's pattern keeps constant were kept constant in that model's windows. An independent review broke that in three ways, so it was undone:

- A pause has no pattern, so the window changed, and a repeated request undid a revert.
- A window that was not full listed every other advertiser: 53 s and 1,913 requests for 30 advertisers and 30 days at 20 ms, against 2.3 s and 79. With 200 it never started.
- Ids in other forms, such as `%F/advertiser-7`, `dt=%F/job_id=7` and `dt=%F/attribution_days=7`, were still varied.

A fix needs the series as a setting of the request, which the listing, the sampling rates and the completeness check all follow. A root for each id avoids the bug.

**Test.** The expected failures in `tests/nodes/coordinator/test_constant_partitions.py`.

**Closed** by [snapshot patterns](../../decisions/snapshot-patterns.md).
