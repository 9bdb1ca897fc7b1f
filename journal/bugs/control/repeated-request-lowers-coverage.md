# A repeated request lowered the coverage in service

**Found by** a model that wrote none of the code, testing requests and follow-ups on real processes.

**Symptom.** A model of 99% coverage was in service, a second worker stopped, and a repetition of the request published 91% of the same files.

**Cause.** Only automatic follow-ups and those for other change times had `keeps_coverage`.

**Fix.** A requested follow-up of the model in service has it too. If it fails for that reason, and has kept its id, an automatic one still starts
when the data returns before the deadline.

**Test.** `test_requested_follow_up_keeps_the_coverage` in `tests/nodes/coordinator/test_concurrent_decisions.py`.

**Cost.** Such a request now fails, and says why.
