# Slow steps on contended cores

**Found by** a model that wrote none of the code. On a loaded machine, its test of a returning replica timed out on a pooled round with
800 features.

**Cause.** `detnewton coordinator` kept one BLAS thread for each core, although `train` and `cluster up` start it with one. The reproducible
factorization makes many small products, and in each the threads busy-wait for one that is not scheduled.

**Fix.** The coordinator and the audit default to one BLAS thread, as workers do. `OPENBLAS_NUM_THREADS` still overrides that.

| On 4 contended cores, one or two runs each | 4 threads | 1 thread |
|---|---|---|
| Factorization and solve at 800 dimensions | 0.6 to 0.9 s | 0.2 s |
| The replica test, under different loads: user time | 660 s | 100 s |
| The same: wall time | 312 s | 135 s |

**Test.** `test_a_command_that_computes_steps_has_one_blas_thread`.

**Cost.** A leader with idle cores and thousands of features may take longer for a step (not measured). Steps have the same bits.
