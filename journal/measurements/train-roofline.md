# `train` against its roofline

The goals on 16 cores were 6x glum at 2M x 400 (2.06 s), 3x at 2M x 100 (1.11 s), and 12 s at 500,000 x 2,000. **All three are
missed:** 2.46, 1.30 and 16.6 s, where release 0.2.0 takes 3.02, 1.55 and 23.5 s. [Performance](../../docs/performance.md) has those runs.

"Idle" is 16 vCPUs of a Zen 3 guest, whose speed still drifted by 20% within a minute. "Busy" is 8 vCPUs of a shared Zen 5.
Changes were chosen on the generator's seed 1, and the final figures are from seed 7.

## The timeline

Seconds, idle, seed 1. "Before" is read from the progress lines. "After" is one traced run at about the final commit, and at
100 features it is the fastest run that was seen.

| Stage | 100: before | After | 400: before | After | Kernels alone, 100 / 400 |
|---|---|---|---|---|---|
| Imports | 1.0 with the exit | 0.44 | 1.0 with the exit | 0.51 | |
| Forks, election, listing, planning | | 0.08 | | 0.13 | |
| Loading round | 0.27 | 0.21 | 0.64 | 0.52 | |
| Three coarse Hessian rounds | 0.20 | 0.16 | 0.71 | 0.59 | 0.08 / 0.30 |
| The last Hessian round | 0.10 | 0.09 | 0.66 | 0.44 | 0.06 / 0.31 |
| Rounds without a Hessian (1 / 2) | 0.04 | 0.04 | 0.18 | 0.18 | 0.01 / 0.06 |
| Reading the model, and the exit | | 0.04 | | 0.05 | |

Temporary state is not synced, so a commit costs a few milliseconds. At 400 features the leader's update takes 20 ms in each
round, and the first and the last worker finish 20 to 120 ms apart.

With 16 threads, `sgemm` reaches 64 to 79 GFLOP/s on each. A Hessian of all rows is 320 GFLOP at 400 features and 2,000 at
2,000, so at least 0.28 and 1.8 s; the kernel takes 0.45 and 2.4 s, with its gather and its leverage sketch. Imports, loading
and the kernels alone add up to 0.8 s at 100 features and 1.7 s at 400. The goals thus allow about 0.3 s for everything else.

## What each change gains

| Change | Measured on | Before | After |
|---|---|---|---|
| Block substitution in NumPy instead of `scipy.linalg`, and no edit of NumPy's namespace | Busy; 2,000 rows, fastest (median) of 8 | 1.25 (1.39) s | 1.09 (1.31) s |
| The command forks its launchers, which keep its imports | The same series | 1.09 (1.31) s | 1.02 (1.19) s |
| A replica imports neither llvmlite nor `pyarrow.compute` | Busy; `-X importtime`, fastest of 7 | 24 and 38 ms | 0 |
| No `np.median` in the planner, which imported `numpy.ma` | Idle; assignment to the first load | 28 ms | 10 ms |
| Workers are requested after the replica's fork, with polls of 2 ms | Idle; end of the imports to ready | 47 to 82 ms | 47 and 81 ms: not shown |
| Thinning (below) | Idle; one Hessian at 400 and 2,000 features | 0.45, 2.45 s | 0.30, 1.23 s |
| Kernels for movements, curvatures and extreme rows, with slices of 65,536 narrow rows; not isolated | Busy; a coarse round of one worker with 8 threads, 2M x 100 | 0.39 to 0.44 s | 0.15 to 0.20 s |
| The same | 4 workers with 2 threads | 0.08 to 0.10 s | 0.06 to 0.07 s |
| At least 100 rows for each feature on a worker: 2 workers instead of 8 at 2,000 features | Idle | 23.5, 23.8 s | 17.7, 16.2 s |
| The estimator transposes in blocks and stores 32 columns in one call | Busy; 1M x 100, better of two fits | 2.7 s (scikit-learn 2.0) | 1.3 s (1.7); later 2.6 s (2.8) |
| Vector columns without an import of pandas | Busy; `predict` on 3,000 rows, single runs | 0.82 s | 0.36 s |

These were not timed by themselves. Coarse determinantal Hessians skip the leverage sketch, which is 16% more operations at 400
features and 64% at 100. The first Hessian of a cold start takes half as many rows. A worker keeps its unpacked reference and its
factorization between rounds, which holds about 160 MB more at 2,000 features. `raw_diagonal` and the whitening use the basis's
sparsity; they had taken 0.50 and 0.22 s of the leader's 3.5 s at 2,000 features. Concurrent loads plan a schema once.

**Threads were limited by the number of NumPy calls, not by their time.** Each call on a long array releases the GIL, and a
slice made about 130. Eight threads were then hardly faster than one. My first guess was that freed temporaries were unmapped,
but raising malloc's thresholds changed nothing: 0.40 to 0.44 s for a round.

**A wide Hessian started useless backups.** Eight threads take all of a worker's slices at once, so it reports no progress for
seconds. When the first of two workers answered, the other was 20 ms behind and was declared late, and the first loaded its
rows. A worker with nothing outstanding now gets one backup delay after the median answer.

## Thinning

With 2% clicks, about a third of the rows hold 80% of the curvature. Sampling a quarter of the others halves the work, and adds
little to the noise that a worker's Hessian already has. Uniform sampling at that rate would lower the certificate's floor to a
quarter. The two groups are therefore summed separately, and the floor is taken from their sum at the original weights: 85%.

I expected no extra rounds. On other data (400,000 x 260; normal, heavy-tailed, one-hot, balanced and strongly separated; 1, 4
and 8 workers), thinning every such Hessian, with a first sample of 20 rows for each feature, added a round to 10 of 30 cold and
4 of 60 warm retrains, and saved one once. It is now limited to Hessians of over 3e10 operations, which excludes those cases.
`benchmarks.rounds regional-400`, whose warm rounds are thinned, took at most 7 cold and 4 warm rounds on three new seeds.
At 100 features thinning gained nothing (56 against 58 ms), and pooled Hessians stay exact.

On 578 retrains of `benchmarks.differential`, the same 52 ended unconverged before and after all these changes, and none was wrong.

## What did not work

| Attempt | Result |
|---|---|
| A Hessian kernel on packed rows with 4 x 24 outer products, as in BLAS (`experiments/packed_hessian/`) | Idle, all rows: 59 to 74, 451 to 471 and 2,139 to 2,418 ms at 100, 400 and 2,000 features, against 51 to 59, 443 to 482 and 2,379 to 2,919. On Zen 5, 5 to 60% slower. I had compared the old kernel with `sgemm` without counting the sketch and the gather |
| 20 rows for each feature in the first Hessian | At 2,000 features, the next step was long enough to need another coarse Hessian. It is 40 |
| Eight BLAS threads in each node at 2,000 features | 18.7 to 32.2 s against 16.2 to 24.9 s while the host was contended, with about 40% more processor time |
| 2 or 4 workers at 400 features | One round fewer, but loading takes 1.6 or 0.8 s against 0.6 s. Four tie with eight |
| One worker at 2,000 features | 18.3 and 18.5 s, of which loading is 3.4 to 3.9 s |
| Decoding tasks and batches of four times the size | Busy, one worker at 2,000 features: 2.0 to 3.5 s against 2.7 to 4.3 s. It would exceed a thread's accounted buffers |
| `predict` with threads that only decode, and one that adds | Busy, medians: 2.45 against 2.93 s at 400 features, but 1.28 against 1.17 s at 100, and slower on CSV and vectors |

## What is left

- At 2,000 features, single-threaded linear algebra takes about 5 s: 0.4 to 0.7 s on the leader in each round, and 1.5 s for a
  worker's floor. A Lanczos estimate that one Cholesky factorization verifies would replace the eigenvalue decomposition.
- Loading still spends about 1 ms in the interpreter for each 4 MB, so two workers need 2 s where eight need 0.8 s.
- Fifteen cores are idle during the imports. Faulting in the tiles' pages then might save 0.15 s at 400 features, and 0.7 s
  where the host has reclaimed them. The pages would have to be divided among workers that do not exist yet.
- Categories are dense columns, so 704 one-hot features cost as much as 704 numeric ones. One CSV file has three parser threads.
