# The audit rejected lasso records of release 0.2.0

**Found by** a model that wrote none of the code, testing upgrades.

**Symptom.** A backup that 0.2.0 audited failed in 0.3.0 with "the step differs from its recomputation by 1.39 (norm 0.009)". Two
columns shared a large sentinel.

**Cause.** 0.3.0 changed how the lasso's faces are solved, and replayed format 2 with the new solver. The old one factorized a
matrix with a condition number of 1e17, so rounding decided part of its step. Freezing it is not enough: steps of formats 2 and 3
[depend on the leader's BLAS](wide-lasso-step-fails-replay.md), which an auditor need not have.

**Fix.** `optimizer/legacy_step.py` keeps format 2's solver. An old step that misses the 1e-9 passes only if rounding explains it:
the difference is within 16 times the change that random last-bit errors in each operation cause, or, for a lasso in the float64
basis, the step meets the optimality conditions of a slightly changed matrix. On well-conditioned data that adds only rounding error
to the tolerance. Where rounding decided much of an old step, the audit can verify correspondingly little of it.

All 1,979 rounds that 0.2.0 recorded on 74 difficult problems pass, as do the 1,989 of 0.3.0; 146 and 139 of them need the random errors.
The method was developed on those rounds. Format 1 keeps its frozen replay.

**Failed attempts.** Perturbing the inputs once for each recomputation rejected 38 and 5 of those rounds. The same error in the
basis cancels between the gradient and the workers' target, and a nearly singular factorization has a heavy-tailed error.

**Test.** `tests/optimizer/test_replay_across_machines.py`, on rounds that both releases recorded. Altered steps still fail.

**Cost.** Up to 16 further recomputations for an old round that misses the 1e-9; at most 4 were needed above.
