# A stale copy of the stored state won a recovery, and `status` advised publishing a bad model

**Found by** a model that wrote none of the code, testing recovery procedures.

**Symptom.** One replica was down from a rejection on, which a later publication resolved. After a forced recovery or a rebuild, `status` advised overriding that
rejection, which published a model of inverted labels. The sampling rates were the old ones too, so a window had 40,000 of 60,000 rows.

**Cause.** `ScheduleCopy.is_newer_than` inferred an order from the content, which does not only grow: `last_failure_time` returns to 0 when a failure is resolved.
[Applying the archive's failures](forced-recovery-publishes-cancelled-retrain.md) made the wrong order matter in forced recoveries too.

**Fix.** The stored state counts its saves, and the copy has that count. A restore continues it. A copy without a count is older than one with a count,
and two without one are ordered by their content.

**Test.** `test_copy_that_follows_a_resolved_rejection_is_newer` in `tests/nodes/coordinator/test_archived_failures.py`.

**Cost.** One stored field with a default. Each replica rewrites `history/schedules` after every change of the queue, also for a candidate.
