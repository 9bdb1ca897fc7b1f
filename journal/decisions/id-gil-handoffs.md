# Id rounds waited for the GIL, and profiles sorted every column

`train --ids` was 4.7 times as fast as LIBLINEAR, against a target of 6. All times are from 16 cores of a shared Xeon, with 4M rows and 4.66M ids.

## The wrong guess

[A profile on 4 cores](id-speed.md) blamed framing, MessagePack and hashing. A timeline on 16 cores showed other causes: the run used 28 CPU seconds
in 11 s. The worker's four coarse Hessians took 2.0 s, and its two dense Hessians of 14 columns about 0.7 s. Each of 128 slices made about 70
short calls that release the GIL, and `panel @ panel.T` held the GIL. Each `map_in_threads` also started new threads.

## Changes

Seconds until the last round, one or two runs each, cumulative, at load averages of 3 to 9. The final loss kept its 12 printed digits.

| Change | Seconds |
|---|---|
| None | 9.67 |
| `map_in_threads` reuses threads | 9.04, 9.27 |
| The samples of several slices are gathered and converted together; kernels select rows, count votes and pack the matrix; longer panels and `np.dot`. Not timed separately | 6.70, 6.86 |
| A long message is received into huge pages; a vector is hashed while it is copied; the structure detection uses threads. Not timed separately | 6.34 |

Alternating, the whole command fell from 8.59, 7.95 and 8.58 s to 6.09, 6.31 and 6.63 s. The largest process grew from 1.91 to 1.95 GB to 2.01 to 2.05 GB.
The Gram matrix keeps its order of additions, because records replay it.

## Allocator settings, not kept

One run each, after the second change.

| Setting | Seconds | Largest process, GB |
|---|---|---|
| Default | 6.70, 6.86 | 2.03, 2.02 |
| Top pad 64 MiB, mmap threshold 32 MiB | 6.47 | 2.38 |
| mmap threshold 134 MB, trim threshold 300 MB | 6.39 | 2.17 |
| The same with the top pad | 5.99 | 2.44 |
| `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 6.22 | 2.02 |

The thresholds take memory that a worker's limit does not count. The tunable is read only at `exec`, and the launchers fork.

## Dense models

With `--missing indicator`, the profile sorted each column to find four values at each end, and then converted it to float64. A kernel now keeps the
tails in one pass, and takes the interior's moments in two. On 2M x 400, `train` fell from 2.99, 2.91 and 2.97 s to 2.63, 2.64 and 2.42 s.
`f22f192` takes 2.25, 2.28 and 2.21 s. The profile still decodes with Arrow, and not with the page decoder.

Without that option, the 8% against `f22f192` did not reproduce here: 1.99, 1.95 and 1.87 s against 1.95, 1.90 and 1.86 s. In a traced run of 2.7 s, the
start took 0.7 s, mostly the coordinator's imports, and the leader's step took 50 to 60 ms in each round, mostly in the NumPy loops of
`numerics/reproducible.py`. Neither was changed.

## What is left

- Loading the ids takes 1.5 s. Its many short NumPy calls probably wait for the GIL too.
- The leader's steps took about 2 s in all, of which SHA-256 is 13 ms for each vector.
- A relay still sends the whole point. A worker's ids change with each backup, so it would have to fetch coefficients during a round.
- For timestamps in a sparse vector, the certificate divides the gradient's rounding error by `id_l2`. Such ids could join the dense Newton correction. That is untried.
