# A skipped snapshot below a rejected name delayed the next hour by an interval

**Found by** a model that wrote none of the code, reading the [discovery below a rejected name](rejected-name-hides-lower-snapshots.md). `hour-4` was rejected in the
second half of its interval. The next due time submitted the skipped `hour-3`, and `hour-5`, which arrived just afterwards, waited for the following one.
It was reproduced on a leader in one process.

**Cause.** A snapshot uses up no due time if it was found half an interval before that. The lower one was searched only after the rejection, so it counted as new.

**Fix.** A snapshot that the first search below a name finds is overdue. Later ones use up their due times, so a misnamed `hour-100` does not lift the interval.

**Test.** `tests/nodes/coordinator/test_lower_snapshot_due_times.py`.

**Cost.** At most one more retrain in an interval after each rejection or change of the leader (not measured).
