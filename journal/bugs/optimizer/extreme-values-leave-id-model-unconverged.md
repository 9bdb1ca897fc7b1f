# Timestamps in a sparse vector leave an id model unconverged (open)

**Found by** tests of the id optimizer with extreme values.

**Symptom.** The retrain ends with `converged: false`, and names the column, if a sparse vector holds Unix times.

**Cause.** The convergence check divides the gradient's rounding error by `id_l2`.

**Fix.** None was tried. [Large offsets](saturating-offsets-stop-id-steps.md) had the same symptom, and another cause.

**Test.** `test_sparse_vector_with_timestamps_converges` in `tests/ids/test_known_issues.py` is an expected failure.
