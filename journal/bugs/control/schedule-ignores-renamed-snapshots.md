# The schedule ignores snapshots whose names have taken a new form (open)

It was a known limit of release 0.3.0, and showed in an acceptance run. After `hour-2`, a pipeline wrote `2027-01-08T03` and
so on. A schedule without a pattern submitted nothing, and gave no reason.

**Cause.** Discovery [follows one form](../../decisions/schedule.md#directories-that-are-not-snapshots) for as long as it occurs in the root.

**Failed attempt.** The schedule adopted a form that had delivered at three due times, and none of whose markers was written while
the old form's still were. It then [published another model's series](schedule-switches-to-older-series.md), and a long backfill.
The change was removed rather than refined: a renamed series cannot be told from another model's new series or from a backfill,
and a wrong guess publishes the wrong data. Taking the newest marker of any form would do so whenever an hour is late.

**What remains.** `status` names the ignored snapshot, and says to set `snapshot_pattern` for one due time. It does so if the other
series began after the followed one's last marker, and has outlasted that by twice the followed one's longest interval. A healthy
schedule beside an older series, or within its usual cadence, has no such problem.

**Test.** `test_schedule_follows_renamed_snapshots` in `tests/nodes/coordinator/test_schedule_progress.py` is an expected failure. The tests
after it cover the problem and its remedy.

**Cost.** A rename needs an operator. One during which both forms are written for a while is reported only once retention has deleted
that overlap. If the root has one snapshot of the followed form, its cadence is unknown, so any series that began later is reported.
An idle due time reads up to 96 markers for each form (not measured).

**Still open**, and `status` no longer reports it: a schedule [follows one pattern](../../decisions/snapshot-patterns.md), and infers no rename. `test_schedule_follows_one_pattern` replaces the expected failure.
