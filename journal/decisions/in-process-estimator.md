# The estimator in the calling process

Each `fit` wrote its rows to disk and started a cluster. A grid search of 31 fits on 1,600 x 30 took 44 s on 4 cores of a
busy machine, against 0.2 s for scikit-learn.

| Option | Result |
|---|---|
| Keep one cluster alive between fits | Not built: it leaves processes behind, and still copies the rows through files |
| A separate in-memory solver | Not built: a second optimizer to keep right |
| The same optimizer and `WorkerStep`, called directly | 0.9 to 1.1 s. Chosen |

What remains is about 30 ms a fit, over half of it in `apply_round`'s many small array operations. At 1M x 100 a fit takes
1.7 to 1.9 s, against 2.4 to 3.2 s for scikit-learn's `newton-cholesky`. scikit-learn's estimator checks are now quick
enough for the test suite.

Building a split used to make BLAS single-threaded for the rest of the process, which is right for a worker and wrong
for a notebook. The estimator restores the limit, and counts its callers: two overlapping `threadpool_limits` blocks
can restore each other's 1.

`worker_count` defaults to 1, because threads already share one worker's slices and the model then does not depend on
the core count. Sparse rows are made dense one chunk at a time; the kernels have no sparse form.
