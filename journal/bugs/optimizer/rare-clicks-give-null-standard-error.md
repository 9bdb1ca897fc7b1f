# A category with a click rate below 1e-6 had no standard error

**Found by** a model that wrote none of the code, testing training options.

**Symptom.** A site with 8 clicks in 10 million impressions had a null standard error, and the other sites' were 11 times too small.

**Cause.** A label with less than 1e-6 of an indicator's weight was taken for rounding error, although the moments are float64 sums.

**Fix.** The limit is 1e-11.

**Test.** `test_a_category_with_a_rare_label_has_an_error` in `tests/optimizer/test_standard_errors.py`. The test after it shows that a
category with one label still has no error, with uneven weights.

**Cost.** None.
