# The gradient pass and the memory layout

[dense-worker-profile.md](dense-worker-profile.md) returned the two inner loops to explicit vectors.

**Problem.** Each round reads the whole shard, 4 GB at full size, so the limit is memory bandwidth. The target was 60%
of it, with float64 arithmetic, for one or two points and sometimes six.

All figures are GB/s of float32 cells on one core of a shared AMD EPYC (Zen 5) guest, at 400 features, where
`numpy.max` over the same memory read 20 to 29 GB/s. Other jobs were running, and repeats differed by up to 1.5x, so
only figures within one table are comparable.

## Layout

Parquet is columnar, and a row-major shard needs a transpose: that loader had been measured at 0.28 GB/s. A plain
column-major matrix would make the kernel read 400 separate streams. I chose column-major tiles of about 250 KB without
building either of the others. Loading copies runs of a column, the kernel reads memory sequentially, and the second
pass over a tile comes from L2.

## Vectorisation

| Kernel | 1 point | 2 points | 6 points |
|---|---|---|---|
| Numba loops with `reassoc`, scalar `exp` and `log1p` (`experiments/numba_kernels/auto_vectorized.py`) | 6.7 | 4.2 | 2.3 |
| Explicit 8-lane vectors, polynomial `exp` and `log1p`, prefetch (`experiments/numba_kernels/explicit_simd.py`) | 14.3 | 8.2 | 3.7 |

I expected the first to be close to the bandwidth. It reached a quarter. The three changes in the second row were made
together, and only prefetching was later measured alone. The polynomials agree with NumPy and SciPy within 2e-15
relative for margins up to 590.

More points cost nearly in proportion, so the pass was not bound by memory. A C microbenchmark gave 0.41 ns for a
float32 load, conversion and multiply-add of 8 lanes, against 0.23 ns for the multiply-add alone: conversion is the
limit. Converting with integer shifts and masks was no faster (0.42 ns). Hence points are processed in pairs, which
share the conversion.

Each feature removed from the final kernel by itself (alternating runs, median of 5):

| Kernel | 1 point | 2 points | 6 points |
|---|---|---|---|
| All features | 13.7 | 14.4 | 7.1 |
| No prefetch of the next tile | 11.6 | 10.1 | 5.6 |
| No pairing | 14.4 | 10.4 | 4.2 |

## Back to plain loops

The tables above and in the next section are for explicit vectors. The product's kernels are plain Numba loops again
(see kernel-compilation.md), with one intrinsic: prefetch. Two points, thread CPU time, at a load average of 50 to 160.
Each cell gives the plain loops, then the explicit vectors in the same alternating run.

| Change, cumulative | 400 features | 100 features |
|---|---|---|
| Pairs, four columns for each loop, polynomials evaluated in a loop; no prefetch | 4.7 / 12.5 | 2.9 / 10.1 |
| Polynomials written out | 12.9 / 25.0 | 6.2 / 10.5 |
| Prefetch in a burst before each column group | 14.4 / 15.4 | 8.4 / 12.5 |
| Prefetch between groups of 32 rows in the first pass | 15.3 / 15.4 | 10.9 / 12.5 |
| Three quarters of the prefetches in the first pass | 15.0 / 15.4 | 11.5 / 12.5 |
| At most 256 rows in a tile, instead of 512 | unchanged | 11.9 / 12.3 |

Three things silently prevent vectorisation:

- An inner loop over a polynomial's coefficients, in a tuple or in a constant array. LLVM unrolled it only partly.
- A prefetch, or any other call. Hence the loop over groups of 32 rows.
- A conditional minimum. The store kernel compares integers that sort as the floats do, and substitutes the first
  weighted row's value for a row of weight 0.

An L2 hint was slower (13.5 against 14.4). Prefetching the weights and offsets gained 0 to 6% at one or two points, and
was left out. Slices of 65,536 rows instead of 16,384 gained 8% at two points, which is the interpreter's share; the
choice is 32,768, so that small shards still use several threads. An odd point is paired with zeros, which costs about
11% for one point (10.5 against 11.8) and halves the code. LLVM chose 512-bit vectors on this processor by itself. It
prefers 256 bits on Intel's, which I could not measure.

With two threads on a full-size shard, one and two points reached 51% and 54% of the bandwidth (20 and 21 GB/s), and 57%
on a half-size one. **The target of 60% is missed.**

## Prefetching and tile size

One point / two points, alternating runs, median of 9:

| Prefetch | 100 KB tiles | 200 KB | 400 KB |
|---|---|---|---|
| Next tile, L2 hint | 15.8 / 15.5 | 16.2 / 17.9 | 15.1 / 15.0 |
| Next tile, L1 hint | 17.1 / 17.2 | 18.2 / 19.4 | 17.2 / 16.3 |
| Next tile, non-temporal hint | 17.5 / 16.7 | 17.9 / 17.8 | 16.2 / 16.5 |
| Next tile as two streams | 11.7 / 13.8 | 15.5 / 15.0 | 14.7 / 13.3 |
| Eight columns ahead in the same tile | 16.1 / 13.7 | 15.3 / 15.8 | 16.0 / 16.9 |

Smaller tiles slow the loader's stores (3.5 GB/s at 100 KB, 5.1 at 200, 6.0 at 250, 5.9 at 400), so the choice is the L1
hint with 250 KB. One point is no faster than two. I did not find out why.

## Hessian

One kernel gathers the sampled rows into a panel, already centred and scaled. NumPy multiplies it by the square roots of
the curvatures and calls syrk. The same kernel serves the validation margins. GFLOP/s by panel size, where bare syrk
reached 113 at 400 features and 62 at 100:

| Panel rows | 1,040 | 2,048 | 2,064 | 4,112 | 8,208 |
|---|---|---|---|---|---|
| 400 features | 86 | 82 | 84 | 94 | 91 |
| 100 features | 40 | 26 | 31 | 58 | 54 |

The choice is 4,112. I had expected a panel that fits L2 to win, but the costs of each call (mirroring the triangle,
adding in float64) weigh more. The size avoids a power-of-two row stride, for which the evidence above is weak. At a
sampling rate of 0.1 most cache lines are still read, so the Hessian takes about a sixth of the full time, not a tenth.
Prefetching in the gather gained 23% there.

## Threads

A shard is cut into slices of about 32,000 rows, and their results are added in order. That makes results independent of
the thread count. Threads exist only during a call, so a parent can fork at any other time.
