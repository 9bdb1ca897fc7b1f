# The buffers of a Hessian in float64 grew with the threads

**Found by** measurements of the memory limit with many threads.

**Symptom.** With 400 features, two of them nearly collinear, a worker with 32 threads and a limit of 600 MB peaked at 1,307 MB.

**Cause.** Each thread held three panels of 4,112 rows, or 40 MB, which the limit did not count.

**Fix.** A panel has about 2 MiB, and at least 528 rows. The panels of all threads may take a sixteenth of the limit, or 32 MB, which is reserved with the matrices.
Further threads wait. That worker now peaks at 861 MB, and one with 64 threads at 493 MB under 300 MB.

**Rejected.** Reserving panels for every thread peaked at 743 MB, but would take 200 MB from the rows of retrains that never use float64.

**Test.** `test_float64_panels_of_all_threads_fit_in_a_share_of_the_memory_limit` in `tests/optimizer/test_thread_memory.py`.

**Cost.** That retrain took 6 s before and after, on 4 cores. With more cores than panels, such a Hessian is slower (not measured).
From 64 features, it is summed in another order, which changes its last bits.
