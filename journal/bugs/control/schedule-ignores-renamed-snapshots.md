# The schedule ignores snapshots whose names have taken a new form

It was a known limit of release 0.3.0, and showed in an acceptance run. After `hour-2`, a pipeline wrote `2027-01-08T03` and
so on. A schedule without a pattern submitted nothing, and gave no reason.

**Cause.** Discovery [follows one form](../../decisions/schedule.md#directories-that-are-not-snapshots) for as long as it occurs in the root.

**Failed attempt.** The schedule adopted a form that had delivered at three due times, and none of whose markers was written while
the old form's still were. It then [published another model's series](schedule-switches-to-older-series.md), and a long backfill.
The change was removed rather than refined: a renamed series cannot be told from another model's new series or from a backfill,
and a wrong guess publishes the wrong data. Taking the newest marker of any form would do so whenever an hour is late.

**Regression.** Release 0.4.0 did not follow the new names either, but named the ignored snapshot in `status`. Release 0.5.0 lost that when a schedule came to
[follow one pattern](../../decisions/snapshot-patterns.md), and the test was changed to assert the silence. A model that wrote none of the code reproduced it.

**Fix.** After two due times without a snapshot, `status` names the newest snapshot of another series, and the remedy. It does so if that series
began after the followed one's last marker, and has outlasted that by twice the followed one's longest interval. A single directory, a shard
and another model's series are not reported. The schedule still does not follow the new names by itself.

**Test.** `test_schedule_names_the_snapshot_that_it_ignores_after_a_rename` in `tests/nodes/coordinator/test_schedule_progress.py`. The tests
after it show that a healthy schedule beside another series has no such problem.

**Cost.** A rename needs an operator. One during which both forms are written for a while is reported only once retention has deleted
that overlap. If the root has one snapshot of the followed form, its cadence is unknown, so any series that began later is reported.
An idle due time reads up to 49 markers for each form (not measured).
