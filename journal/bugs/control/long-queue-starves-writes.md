# Above 128 unfinished retrains, an outage of the workers slowed writes to seconds

A model that wrote none of the code found it, submitting a retrain and a candidate for each of 75 models while the workers were stopped. Writes took up to 14 s, and 31 s in a repetition on four busy cores.

**Cause.** Each of the 128 delayed runners planned over the whole queue four times a second, to learn whether it must yield. A sampling profile had 46% of the saturated
leader's time there.

**Fix.** A runner's interval between plans grows with the number of running retrains, so that all of them together plan at most 32 times a second. The slowest write of the same run took 0.1 s,
and every retrain ended after the workers' return.

**Test.** `tests/nodes/coordinator/test_planning_rate.py`.

**Cost.** With 128 running retrains, one yields up to 4 s later. Nothing changes up to 8, or for a preemption that a write decides.
