# A reverted snapshot with a high name silently stopped a schedule (partly open)

**Found by** a model that wrote none of the code, testing schedules.

**Symptom.** A misnamed snapshot with a high number was published and reverted. While it stayed in the root, a schedule without a pattern submitted none of the later hours, and reported nothing.

**Cause.** Discovery returns only the highest complete name, and [skips one that has been in service](schedule-skips-reused-name.md).

**Fix.** `status` names the skipped snapshot and the one to delete. The schedule does not submit it, because a late backfill below a reverted hour looks the same.
The first version missed a snapshot that the schedule itself had submitted, because the search does not return that one.

**Open.** A snapshot that was marked before the revert is not reported. `test_discovery_after_a_revert` has that expected failure.
Nor is one below a rejected name, or a rewritten one after an earlier misnamed snapshot was deleted: see `test_snapshot_at_or_below_the_last_submitted_name_is_reported`.

**Test.** `test_snapshot_below_a_reverted_name_is_reported_until_that_is_deleted` in `tests/nodes/coordinator/test_discovery_watermark.py`.

**Cost.** One search of the root for each due time without a snapshot, while an older snapshot is in service. While it finds one, it is repeated at each poll.

Logical times and the watermark have replaced this mechanism: see [the rules and their tests](../tests/schedule-test-successors.md).
