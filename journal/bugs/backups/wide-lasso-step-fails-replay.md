# Steps replayed only with the leader's BLAS

**Found by** a model that wrote none of the code, testing the audit.

**Symptom.** A healthy lasso history with 400 features, two of which shared the sentinel 2147483647, failed its audit with errors
of up to 4e-7. The leader had several BLAS threads and the audit one. With another kernel, steps without `l1` failed too.

**Cause.** P5 assumed that rounding moves a step by far less than 1e-9. Where columns cancel, the basis magnifies the last bit of
a gradient, or of the recorded step itself, by up to 1e9. So even an exact recomputation would differ from the record.

**Fix.** The step's arithmetic no longer depends on the machine. `numerics/reproducible.py` multiplies matrices by splitting them
into 21-bit integers, whose products BLAS sums exactly in any order. Its Cholesky factorization, triangular solves and exponential
use those products and elementwise operations. The lasso factorizes a face by repeated Cholesky factorizations instead of LAPACK's
QR. The leader and the audit use these; workers and the convergence check, which are not replayed, keep plain BLAS. Records of
format 4 have no allowance beyond the 1e-9. [Older records](audit-rejects-lasso-of-previous-release.md) need one.

| Option | Verdict |
|---|---|
| One BLAS thread on the leader | Not built: another kernel still differs |
| Refine the step to full precision | Not built: two results that differ in the last bit already fail |
| Compiled loops | Not built: a replica would have to load or compile the kernels |

**Test.** `tests/optimizer/test_replay_across_machines.py` replays with the Nehalem kernel and two threads, and
`tests/numerics/test_reproducible.py` checks the accuracy. Only x86-64 was tested.

**Cost.** Record format 4. The leader's processor time for all 5 or 6 pooled rounds of a cold retrain, on one core of a busy machine:

| Features | Data | Before | After |
|---|---|---|---|
| 400 | Ordinary | 0.21 s | 0.23 s |
| 400 | Ordinary, `l1` | 0.29 s | 0.38 s |
| 400 | Shared sentinel | 0.29 s | 0.53 s |
| 400 | Shared sentinel, `l1` | 0.38 s | 1.2 s |
| 2,000 | Ordinary | 13 s | 16 s |
| 2,000 | Ordinary, `l1` | 18 s | 31 s |
| 2,000 | Shared sentinel | 29 s | 63 s |
