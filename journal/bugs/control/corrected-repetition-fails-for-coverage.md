# A repetition failed for its coverage although its window was corrected

**Found by** a model that wrote none of the code, testing the queue's latest fixes on real processes.

**Symptom.** A partial window's request was repeated, and its older hour was then corrected. After a revert, the correction failed because another hour's
model had more coverage. Without a revert it failed if a further worker was absent, and no follow-up started when all had returned.

**Cause.** A [requested follow-up](repeated-request-lowers-coverage.md) retained `keeps_coverage` under its new id.

**Fix.** It loses that with its id, and so behaves like a request that is sent after the change.

**Test.** `test_requested_follow_up_of_a_corrected_window_may_have_less_coverage` in `tests/nodes/coordinator/test_concurrent_decisions.py`.

**Cost.** If the new id is due to a first manifest or a shorter window, it too may publish less coverage, until its own follow-up.
