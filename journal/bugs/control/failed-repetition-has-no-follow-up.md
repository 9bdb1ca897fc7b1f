# No follow-up started within a repetition's deadline

**Found by** a model that wrote none of the code, testing the queue's latest fixes on real processes.

**Symptom.** A partial model's request was repeated after its deadline, and [failed for less coverage](repeated-request-lowers-coverage.md).
All workers returned at once, but the partial model stayed in service.

**Cause.** The deadline of automatic follow-ups counted from the published request only.

**Fix.** The partial retrain's record stores the time of the last repetition, from which the deadline then counts.

**Test.** `test_follow_ups_have_the_deadline_of_the_last_repetition` in `tests/nodes/coordinator/test_concurrent_decisions.py`.

**Cost and limits.** One stored field with a default. A model that an operator has chosen still gets no automatic follow-up.
