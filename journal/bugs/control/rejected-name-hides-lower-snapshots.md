# A rejected or failed snapshot with a high name stopped a schedule

**Found by** a model that wrote none of the code, testing schedules. A misnamed `hour-100` was rejected. While it stayed in the root, a schedule without
a time in its pattern submitted none of `hour-3` and its successors.

**Cause.** Discovery returned only the highest complete name.

**Fix.** If that name has had its retrain and is not in service, the schedule submits the highest complete one that has had none, provided that a request
for it would need no permission.

**Limit.** Below a name that was published and then withdrawn, the watermark holds, and `status` names the remedy. That cannot be automatic: a late backfill
of `hour-3` after a revert from a bad `hour-30`, which must not undo the revert, gives the same names and state as a new hour after a misnamed one.

**Test.** `test_each_new_snapshot_below_an_unpublished_name_is_submitted_once` and the next two in `tests/nodes/coordinator/test_discovery_watermark.py`.

**Cost.** After a rejection, the schedule also tries each skipped snapshot between that one and the one in service, newest first, until one is published.
Before a model's first publication, that is every snapshot of the series, one for each due time, unless an operator has cancelled the last retrain.
