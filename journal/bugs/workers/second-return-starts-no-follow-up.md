# Data that returned after a partial follow-up was never trained on

**Found by** a model that wrote none of the code, testing the core. Two of 25 workers restarted one after the other. The model went from 92% to 96%
of the rows and stayed there, with every worker connected and 540 s left.

**Cause.** An automatic follow-up had no follow-up of its own. That ended the chain, since each one has a new submission time.

**Fix.** All automatic follow-ups share the deadline of the retrain that was requested. Each still needs evidence that missing data is readable.

That review also saw in the code that a follow-up could replace a model of 99% coverage by one of 91%. An automatic one now fails instead
(`test_automatic_follow_up_does_not_publish_less_coverage`).

A further review found two more ends of the chain. A follow-up that got a new id, after retention had changed its window, had no known predecessor; aliases are
now followed. And a probe that ended on an invalid file was not repeated until the deadline; it now starts again after 30 s.

A third review showed that a follow-up which was refused for its coverage ended the chain, in a rolling restart. It may now run again. My first version repeated any follow-up that had
failed after a round, so an unconverged one looped and wrote 700 versions in 40 s, and it ignored a cancellation that came after the failure.

**Rejected.** Allowing another only after a gain in coverage also ends the chain, but misses a worker that fails again and then returns for good.

**Test.** `test_data_that_returns_after_a_partial_follow_up_starts_another` and the next test in `tests/nodes/coordinator/test_follow_up.py`.

**Cost.** A worker that keeps failing and returning can cause further versions until the deadline.
