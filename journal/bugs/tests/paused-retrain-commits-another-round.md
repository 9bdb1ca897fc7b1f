# A test took a retrain for interrupted while it saved a round

**Found by** a model that read the tests for races, and forced each one. No CI failure has been traced to it.

**Cause.** `test_delayed_retrain_lets_another_run_and_then_resumes` recorded the rounds 0.5 s after it had paused a worker, and expected no further one.
A round that the worker has answered is still saved. With each commit delayed by 1.3 s, the retrain had 2 rounds instead of 1.

**Fix.** The test records the rounds once the retrain is delayed by that worker. The assertions are unchanged.

**Test.** The same one. It passes with that delay.

**Cost.** None.
