# A forced recovery ended the resubmission of a rejected hour

**Found by** a model that wrote none of the code, testing recovery procedures.

**Symptom.** An hour was rejected, rewritten and submitted again. After a recovery from older etcd data, the waiting id answered with the rejection, and the repaired hour was never trained.

**Cause.** A recovery ends the queued retrains of the archived failure's request. Only a cancellation was exempt if the request had been queued again.

**Fix.** The copy of any failure whose request waits again omits its `request_id`, so the failure is restored, and ends nothing else.

**Test.** `test_waiting_resubmission_after_a_rejection_stays_queued` in `tests/coordinator/test_archived_failures.py`.

**Cost.** None.
