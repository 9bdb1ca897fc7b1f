# A brief jump of the leader's clock stopped a schedule without a root

**Found by** a model that wrote none of the code, testing rounds under faults. The clock was a day ahead for 3 s, and none of the next 15 due times
published.

**Cause.** Without a root, the future snapshot counts as complete. Its retrain waited for the workers' files, and every real due time was refused as
older than it.

**Fix.** A due time first ends the newer retrains that the schedule has submitted at a time that is yet to come, unless one has saved a round of a
name that states its time. Their due times fire again when they are reached.

**Test.** `test_future_snapshot_that_counts_as_complete_blocks_no_earlier_due_time` in `tests/control/test_recurring_names.py`.

**Cost.** A new leader whose clock is an interval behind can postpone a retrain that has saved no round, until its clock reaches that due time.
