# An obsolete outcome hid that of an automatic follow-up

**Found by** a model that wrote none of the code, testing the queue's latest fixes on real processes.

**Symptom.** After any later cancelled request, `status` omitted a follow-up's rejection. After a follow-up had published corrected files, a rejection of that
hour's old files stayed critical.

**Cause.** A follow-up [never replaced the outcome of a later request](../monitoring/follow-up-hides-newer-rejection.md).

**Fix.** Its rejection replaces the outcome of a cancelled or superseded retrain. It also replaces an outcome of other files of its own snapshot or window.

**Tests.** `test_rejected_follow_up_replaces_the_outcome_of_a_cancelled_request` and the next test in `tests/nodes/coordinator/test_concurrent_decisions.py`.

**Cost and limits.** A model has one last outcome, so a later request's failure or rejection still has precedence over a follow-up's rejection.
