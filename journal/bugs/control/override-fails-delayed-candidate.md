# An override failed a delayed candidate

**Found by** a model that wrote none of the code, testing requests and follow-ups on real processes.

**Symptom.** With a short retention, a candidate was delayed in its first round during an override. It then failed: its version depended on a blob that no replica had.

**Cause.** It held the published Hessian only in memory, and that blob expired with the replaced checkpoint.

**Fix.** A republication restarts the model's active candidate if that has saved no round. After one, its own checkpoint retains the Hessian.

**Test.** `test_republication_restarts_a_candidate_without_a_saved_round` in `tests/nodes/coordinator/test_concurrent_decisions.py`.

**Cost.** That candidate repeats its first round.
