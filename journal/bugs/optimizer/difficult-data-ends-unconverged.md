# Huge margin terms, sentinels or cancelling columns end unconverged (open)

**Found by** the differential benchmark, in [6 of 212 difficult retrains](../../../docs/performance.md#difficult-data).

**Symptom.** The retrain ends with `converged: false`. None was wrongly converged.

**Cause.** In five, scoring the optimum in float64 changes its loss by more than the promised gap of 1e-8, so the model as a reader uses it cannot be certified. The sixth was not traced.

**Fix.** None beyond the [scoring rounds](zero-inflated-columns-prevent-convergence.md), which try several roundings of the optimum. An earlier commit reported `converged` for one of these problems,
and its models [scored up to 4.4e-7 off](../tests/changed-tests.md).

**Tests.** In `tests/differential/test_differential.py`, seed 39, the lasso seeds 0, 7, 15 and 20, and one problem with cancelling columns are strict expected failures.
