# From about 1,000 features, matrices exceeded the memory limit (partly open)

**Found by** measurements of the memory limit.

**Symptom.** With 2,000 features and a limit of 600 MB, a worker peaked at 1,206 MB, where 1,000 MB are documented.

**Cause.** A quarter of that was freed matrices that the heap kept.

**Fix.** While the upper estimate of a worker's matrices and vectors exceeds their share of the limit, it maps arrays above 1 MiB separately, so that freeing one
returns its pages. The case above then peaks at 914 MB, and 1,500 features, two of them collinear, peak at 628 MB under 400 MB.

**Failed attempt.** Freeing the last Hessian, reference and factors before building the next left the peak at 913 MB, so it was undone.

**Open.** The collinear case takes 25 matrices' worth, and a worker refuses only if 20 do not fit, so a limit within about 50 bytes times the squared feature count of a refusal
can still be exceeded. Whether a retrain needs those matrices shows only in its rounds. `test_matrices_are_reserved_in_full_or_refused` remains an expected failure.

**Test.** `test_freed_matrices_release_their_pages_if_the_estimate_does_not_fit` in `tests/readers/test_matrix_memory.py`.

**Cost.** Under such a limit, the two hours took 36 and 37 s instead of 33 and 31 s, in one run each on a loaded machine.
