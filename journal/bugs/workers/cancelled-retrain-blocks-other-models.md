# Cancelling a retrain in round 1 made another model's retrain hang

**Found by** a model that wrote none of the code, testing concurrent models on real processes.

**Symptom.** With data beyond memory, the other model was still delayed 140 s after the cancellation. Without it, that model was published after 16 s.

**Cause.** The cancelled retrain kept the policy `HOLD`. Its loads waited for a pilot that never started, and occupied every load thread.

**Fix.** A load waits under `HOLD` only while its retrain is pinned: it is running, and other retrains have needed loads for less than 10 s. Otherwise the load ends, and the slot starts
none until its next request, allocation or assignment. That also covers a running retrain whose pilot is delayed.

**Tests.** `test_retrain_whose_pilot_never_starts_blocks_no_other` in `tests/readers/test_shared_reads.py`. The generated test of `test_read_faults.py` also cancels retrains.

**Cost.** A retrain whose pilot takes over 10 s beside another's loads reads its waiting chunks again, and a CSV file from its start. Not measured. No format changes.
