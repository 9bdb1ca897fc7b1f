# A delayed revert undid a later request with `allow_older`

**Found by** a model that wrote none of the code, testing requests on real processes.

**Symptom.** A paused replica held a revert while a later request for a replaced hour was accepted. The revert then ended that request.

**Cause.** A republication's revision was compared only with the retrains of older snapshots.

**Fix.** It is also compared with each retrain that may repeat a publication.

**Test.** `test_delayed_revert_does_not_undo_a_later_allow_older` in `tests/nodes/coordinator/test_waiting_decisions.py`.

**Cost.** None.
