# The estimator ignored `coef_` and `intercept_`, and kept part of a failed fit

**Found by.** A model that wrote none of the code, which suspected them while testing the estimator.

**Symptom.** An assignment to `intercept_` changed no score. After a failed `fit`, the old coefficients were applied in the
new column order.

**Cause.** Scores came from `model_`. scikit-learn's validation stores the column names before `fit` can fail.

**Fix.** Scores come from `coef_` and `intercept_`. A failed `fit` restores every attribute.

**Tests.** The last two tests of `tests/test_estimator.py`.

**Cost.** Each dense call builds a scorer; not measured.
