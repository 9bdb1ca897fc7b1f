# A forced recovery cancelled a resubmitted retrain

Found by a model that wrote none of the code, testing [an earlier fix](forced-recovery-publishes-cancelled-retrain.md).
A waiting retrain was cancelled and submitted again. After a forced recovery from an earlier copy of etcd, it was cancelled.

**Cause.** The archive's copy kept the cancellation until the model's next outcome.

**Fix.** The copy omits a cancellation while its retrain id or its request id is queued.

**Open.** The copy is made from the control state, which has only the ids of the queued retrains. A resubmission whose files are listed
under another id is not recognized. If it is unfinished at the recovery, the cancellation applies, and it must be submitted again.

**Test.** `test_resubmission_after_a_cancellation_stays_queued` in `tests/nodes/coordinator/test_archived_failures.py`, with an
expected failure for the open case.

**Cost.** A backup made while the resubmission is queued lacks the earlier cancellation. No format changes.

**Closed** by [storing the control state under the head](../../decisions/documents-under-the-head.md): a forced recovery continues with one whole state, and merges none.
