# A fault test armed its breakpoint after round 1 had closed

**Found by** a model that ran the fault tests while every Python process stalled at random, for at most 0.45 s. `test_paused_worker_returns_with_a_stale_allocation` timed out in one of its two cases.

**Cause.** The test armed the breakpoint for round 1 once its submission was answered, but the retrain does not wait for that answer. The worker had answered round 2 before its pause, and the test waited for round 3, which it withholds.
With the answer delayed by 0.3 s, the test failed too.

**Fix.** The test arms the breakpoint before it sends the submission. The faults and the assertions are unchanged.

**Test.** The same one. It passes with that delay.

**Cost.** None.
