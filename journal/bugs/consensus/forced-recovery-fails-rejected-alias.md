# After a forced recovery, a rejected retrain's first id answered `failed`

Found by a model that wrote none of the code, testing [an earlier fix](forced-recovery-publishes-cancelled-retrain.md).
`model override` refused the id that was issued before the files were listed.

**Cause.** `_adopt_archived_model` withdrew the recovered record of that id.

**Fix.** The record stays queued, and its listing makes the id an alias of the rejected retrain. Making it one at once
[ended resubmissions](forced-recovery-ends-resubmission-after-rejection.md).

**Test.** `test_unlisted_id_resolves_to_the_archived_rejection` in `tests/nodes/coordinator/test_archived_failures.py`.

**Closed** by [storing the control state under the head](../../decisions/documents-under-the-head.md), which names the successor tests.
