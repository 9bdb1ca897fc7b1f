# The schedule ignored snapshots whose names had taken a new form

It was a known limit of release 0.3.0, and showed in an acceptance run. After `hour-2`, a pipeline wrote `2027-01-08T03` and
so on. A schedule without a pattern submitted nothing, and gave no reason.

**Cause.** Discovery [follows one form](schedule.md#directories-that-are-not-snapshots) for as long as it occurs in the root.

**Fix.** From the second due time in a row without a snapshot, the schedule examines the other forms once for each due time. It
adopts one that has had a newer snapshot at three due times, and none of whose markers was written while the old form's still
were. The first condition excludes a short backfill, and the second another model's snapshots. `status` names any form that
has advanced and is ignored.

**Rejected.** Taking the newest marker of any form would publish a backfill whenever an hour is late.

**Test.** `test_schedule_follows_only_a_form_that_has_replaced_its_own` in `tests/coordinator/test_schedule_progress.py`.

**Cost.** The first three or four snapshots of the new form get no retrain of their own, and a new leader counts again. A backfill into
the same root that begins during an outage and delivers at three due times looks like a renamed pipeline. It is trained on,
subject to the gate, and the schedule returns by the same rule once the backfill has ended. An idle due time reads up to 48
markers for each form (not measured).
