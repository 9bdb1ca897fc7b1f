# A forced recovery ended the resubmission of a rejected hour

**Found by** a model that wrote none of the code, testing recovery procedures.

**Symptom.** An hour was rejected, rewritten and submitted again. After a recovery from older etcd data, the waiting id answered with the rejection, and the repaired hour was never trained.

**Cause.** A recovery ends the queued retrains of the archived failure's request. Only a cancellation was exempt if the request had been queued again.

**Failed attempt.** The copy omitted the `request_id` of a failure whose request waited again. A resubmission whose files are listed has another id, and was still ended.

**Fix.** Only a cancellation ends them. After another failure the request stays queued, and its listing leads to that failure or to the repaired files.
A failed retrain that is runnable in the recovered data runs again, as `test_runnable_retrain_runs_again_unless_it_was_cancelled` shows.

**Test.** `test_resubmission_after_a_rejection_stays_queued` in `tests/nodes/coordinator/test_archived_failures.py`.

**Cost.** If the rejected snapshot has been deleted, the recovered request waits for it until it is cancelled or superseded.
`test_unlisted_id_resolves_to_the_rejection_of_a_deleted_snapshot` is that expected failure.
A failed retrain also runs again if nobody resubmitted it, and even if it was cancelled after its failure, as in earlier releases.
`test_failed_retrain_that_was_then_cancelled_does_not_run_again` is that expected failure.

**Closed** by [storing the control state under the head](../../decisions/documents-under-the-head.md): a forced recovery continues with one whole state, and merges none.
