# `standardize` changed the meaning of a category's standard error

**Found by** a model that wrote none of the code, testing training options.

**Symptom.** With `--standardize`, a frequent category reported 0.0051. Its difference from its column's mean coefficient, which the
manual promises, has an error of 0.044.

**Cause.** The mean was weighted by the penalties, which `standardize` makes proportional to each category's variance.

**Fix.** The mean is unweighted, whatever the penalty.

**Test.** `test_standardize_keeps_the_unweighted_mean_of_a_column` in `tests/optimizer/test_standard_errors.py`.

**Cost.** None.
