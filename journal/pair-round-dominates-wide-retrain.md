# The scoring round that measures pairs of columns takes most of a wide retrain (open)

**Found by** a model that wrote none of the code, testing [that measurement](zero-inflated-columns-prevent-convergence.md), which causes it.

**Symptom.** With 200,000 rows, 400 columns that are often 0 and two timestamps 3 s apart, one worker took 48 to 58 s on shared cores. Release 0.3.0 took 8 to 9 s.

**Cause,** from reading. A repeated scoring round has a larger sample, and `_measure_pair_changes` is quadratic in the columns and runs on one thread.

**Open.** No fix was attempted. The model is right. There is no test, because only the time shows it.
