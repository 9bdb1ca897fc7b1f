# Timestamps in a sparse vector, or large offsets, leave an id model unconverged (open)

**Found by** tests of the id optimizer with extreme values.

**Symptom.** The retrain ends with `converged: false` if a sparse vector holds Unix times, or if offsets of ±30 or ±1,000 saturate every row.

**Cause.** For the vector, the convergence check divides the gradient's rounding error by `id_l2`. The cause for the offsets has not been traced.

**Fix.** None was tried.

**Tests.** `test_sparse_vector_with_timestamps_converges`, and a case of `test_offsets_of_both_signs_converge`, in `tests/ids/test_known_issues.py` are expected failures.
