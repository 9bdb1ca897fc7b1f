# The sampling rate of a superseded retrain was forgotten

A model that wrote none of the code found it while testing sampling rates. Two hours of another rate were superseded while the
workers were paused, and the next window trained on them with its own rate.

**Cause.** Only a retrain that had saved a round stated its snapshot's rate.

**Fix.** A superseded retrain states it too.

**Test.** `test_rate_of_a_retrain_that_is_superseded_before_its_first_round_counts`.

**Cost.** None.
