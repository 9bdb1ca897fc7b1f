# Each speculative task held its own matrices

**Found by** a model that wrote none of the code, testing the search for shifts on a cluster.

**Symptom.** A worker with a limit of 300 MB took over a paused worker's 400 columns. It peaked at 769 and 807 MB with 8 threads, and 820 MB with 32.

**Cause.** Each speculative task is a part of its own. In a pooled round, each unpacked and factorized the reference, allocated its sum, and kept up to two finished
slices' Hessians for each thread while it waited for its next chunk. The limit counts one part.

**Fix.** All parts of a retrain share one unpacked reference, allocate their sum with their first slice, and add a slice's Hessian before they wait for rows.
The peaks are now 631 MB with 8 threads and 598 MB with 32, in one run each.

**Test.** `test_supplements_that_wait_for_rows_hold_one_matrix_each` in `tests/optimizer/test_thread_memory.py`.

**Cost.** Not measured. The sums are unchanged.
