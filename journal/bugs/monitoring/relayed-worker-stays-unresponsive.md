# A worker behind a relay stayed unresponsive for 25 s after it resumed

`test_worker_that_resumes_after_a_cancelled_retrain_is_responsive` failed once on a loaded machine.

**Cause.** A relay reports only changes. If its one report of the resumed worker preceded the leader's record of the retrain's end, nothing
later refuted that retrain's verdict. This order is inferred from the code; the failed run's log does not show it.

**Fix.** A relay's frames count as contact with each worker that it has not reported as silent, 4 s earlier.

**Test.** `tests/nodes/transport/test_relayed_contact.py`.

**Cost.** None.
