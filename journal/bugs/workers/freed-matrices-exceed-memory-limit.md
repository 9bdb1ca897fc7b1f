# From about 1,000 features, matrices exceeded the memory limit (partly open)

**Found by** measurements of the memory limit.

**Symptom.** With 2,000 features and a limit of 600 MB, a worker peaked at 1,206 MB, where 1,000 MB are documented.

**Cause.** A quarter of that was freed matrices that the heap kept.

**Fix.** While the upper estimate of a worker's matrices and vectors exceeds their share of the limit, it maps arrays above 1 MiB separately, so that freeing one
returns its pages. The case above then peaks at 914 MB, and 1,500 features, two of them collinear, peak at 628 MB under 400 MB.

A trace of the allocations then found the peak in the bound on a worker's curvature. A worker now frees its last Hessian before it sums the next, scales that in place,
and computes the bound before its local solver, with one temporary matrix less. With 1,500 features, one of them a copy, two threads and the smallest accepted limit of 175 MB,
the peak of two hours fell from 712 to 635 MB, in one run each. The arithmetic is unchanged.

**Failed attempts.** Freeing only the last Hessian, reference and factors left the first case at 913 MB. Also freeing the bound's copy of its matrix gave 625 MB, where 575 MB are documented.
The peak had then moved to the arrival of a new reference, when a worker holds two unpacked references, their messages and their factors.

**Open.** The collinear case takes 24 matrices' worth, and a worker refuses only if 20 do not fit, so a limit within about 40 bytes times the squared feature count of a refusal
can still be exceeded (computed from that run). Refusing by 24 would refuse the first case, which fits. Whether a retrain needs those matrices shows only in its rounds. `test_matrices_are_reserved_in_full_or_refused` remains an expected failure.

**Tests.** `test_freed_matrices_release_their_pages_if_the_estimate_does_not_fit` in `tests/readers/test_matrix_memory.py`, and
`test_new_hessian_replaces_the_last_one_and_is_bounded_before_the_local_solve` in `tests/optimizer/test_thread_memory.py`.

**Cost.** Under such a limit, the two hours took 36 and 37 s instead of 33 and 31 s, in one run each on a loaded machine. A worker whose new Hessian is cancelled no longer has the last one, and may sum it again.
