# After a restore, the schedule published an hour whose retrain had been cancelled

**Found by** a model that wrote none of the code, comparing a restore with a restart. It also saw that a window was one snapshot shorter after a
restore for each rejected hour in it.

**Cause.** The archive's copy of the stored state had only the schedules' overrides. A cancelled retrain and a verdict leave no entry in the history.

**Fix.** The copy also has each model's verdicts, and each schedule's last due time once that retrain has ended unpublished. A due time whose retrain
may still be queued is omitted, because the backup lacks the queue and it must fire again. The restored store gets both before any leader starts.

**Test.** `test_due_time_fires_again_after_a_restore_only_if_its_retrain_is_lost` and `test_verdicts_are_restored_before_their_model_is_reconciled` in
`tests/storage/test_schedules.py`. `tests/storage/test_restore_continuity.py` compares the windows on processes.

**Cost.** `history/schedules` has two more fields, and is rewritten when they change (not measured).

**Two later fixes.** The due time of a retrain that had waited for its snapshot counted as ended only while the queue was empty, because
the schedule knew only its first id. The schedule now also stores the id to which that leads.

`status` forgot that the last retrain was rejected or failed. Each model's record now has a short copy of that retrain's, which the
backup holds. The first leader after a restore makes it a record again, so an override works, and a later due time of the same name keeps
a cancellation. A rejection whose model the backup lacks becomes a failure, which a request can repeat. The reason is cut at 500 characters.

`tests/storage/test_restored_outcomes.py` shows both.
