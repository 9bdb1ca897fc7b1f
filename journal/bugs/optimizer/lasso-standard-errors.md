# The manual did not say what standard errors mean with `l1`

**Found by** a review of release 0.3.0.

**Symptom.** With `l1`, standard errors ignore which features were selected, and only the journal said so.

**Decision.** The numbers stay, and the manual now defines them. They come from the Hessian of all features. Restricting it to the
selected ones was not built: that treats the selection as known, and understates the error of a feature whose correlated neighbour is
selected in only some samples.

**Test.** `test_errors_of_a_lasso_cover_its_variation_between_samples` in `tests/optimizer/test_standard_errors.py` fits 60 samples in which
the selection varies. Every reported error exceeds its coefficient's deviation between the samples. It passed before, too.

**Cost.** None.
