# A forced recovery published a cancelled retrain

Found by a model that wrote none of the code, testing recovery procedures. A waiting retrain was cancelled, and every replica's etcd data was then
replaced by an earlier copy. After `--force-recovery`, the retrain published, although the archive had its cancellation. A later
rejection or failure disappeared from `status` in the same way.

## Cause

`insert_schedules` applied the archive's copy of a model's state only to a store that did not know the model.

## Fix

For a known model, it stores a copy that has a failure in `ControlState.archived_models`. The next leader compares that with the
stored records. It applies the failure, with the copy's verdicts and sampling rates, only if the failure ended a submission that is
still queued, or followed every stored submission and outcome of the model. The first condition does not depend on clocks.

`ScheduleCopy.is_newer_than` alone cannot decide this for a copy without a [save count](stale-schedule-copy-replaces-newer.md).

The archive holds only each model's last publishing retrain, and is applied only to a store that lacks a version. So the
cancellation of a candidate, one that another outcome of the model followed, and one that no version followed are still lost.

## Test

`tests/nodes/coordinator/test_archived_failures.py`.

## Cost

One stored field with a default, which is empty except during a recovery. The time was not measured.

**Closed** by [storing the control state under the head](../../decisions/documents-under-the-head.md): a forced recovery continues with one whole state, and merges none.
