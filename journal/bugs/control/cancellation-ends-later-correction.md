# Cancelling the retrain of faulty files also cancelled their correction

**Found by** a model that wrote none of the code, testing the queue's latest fixes on real processes.

**Symptom.** A retrain was delayed, its marker was removed for a rewrite, and the rewrite's request waited under another id. Cancelling the first id ended both.

**Cause.** A cancellation [ended every retrain of its request](cancelled-repeated-window-is-published.md), whatever its files.

**Fix.** A later request whose files differ or are unknown continues. Admission already refuses a waiting one whose files turn out to be the cancelled ones.

**Test.** `test_later_waiting_request_outlasts_a_cancellation_only_with_other_files` in `tests/nodes/coordinator/test_concurrent_decisions.py`.

**Cost.** To end both, cancel the later id.
