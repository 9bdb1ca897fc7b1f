# Windows kept skipping the hours that lacked a withdrawn feature

A model that wrote none of the code found it while testing the release gate and the order of retrains. One hour had an
extra column. Later windows still skipped all hours before it.

**Cause.** The stored verdict depended on the newest snapshot's columns, which its key does not cover.

**Fix.** The verdicts of an attempt that found an absent column hold only for their submission.

**Test.** `test_hours_that_lacked_a_withdrawn_feature_return_to_the_window`.

**Cost.** After a feature is added, each retrain loads the hours that lack it and starts again without them, until they
leave the window (not measured).
