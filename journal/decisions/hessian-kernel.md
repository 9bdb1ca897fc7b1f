# A fused kernel for the float32 Hessian

## Problem

A cold `train` computes four Hessians of all rows. In a `perf` profile at 2M x 400, OpenBLAS's multiplication took 17% of
the samples and its packing of our panels 12%; NumPy took 4% more, mostly on the leverage sketch. At 2M x 100 the packing
(12%) exceeded the multiplication (11%). A panel of 4,112 rows does not fit the L2 cache, and was read twice.

## What was tried

The kernel gathers 512 rows into a panel and multiplies columns by columns where they lie, so nothing is packed. Sixteen
accumulators (eight without AVX-512) are reduced together by a tree of shuffles. The sketch reads the same panel.

GFLOP/s of one thread, counting n d (d + 1) and including the gather and the sketch. AMD Zen 5 (AVX-512), shared with
other jobs, so single figures vary by a third:

| Variant | 100 features | 400 | 2,000 |
|---|---|---|---|
| BLAS | 14, 16 | 57 to 76 | 68 to 121 |
| Kernel, blocked for L1 only | 52 to 64 | 110 | 87 |
| Also blocked for L2 | 33 to 59 | 125 | 107, 110 |
| The same with panels of 256 rows | 33 to 59 | 102, 118 | 72, 80 |

Its largest error is 3 to 9 times smaller, because a float32 sum has at most 64 terms.

**My wrong guess was that this would carry over.** On an idle Zen 3 (AVX2), a Hessian round at 2M x 400 on 16 virtual cores
takes 0.5 to 0.8 s with the kernel, and release 0.1.0's took 0.55 to 0.7 s with BLAS. I did not time the new optimizer with
BLAS there, so the kernel has shown no gain on that processor. Smaller blocks for its caches (8 and 96 columns instead of
12 and 192) changed nothing: 4.5, 4.6, 4.7 s against 4.5, 4.8, 5.8 s. Above 768 dimensions BLAS is kept, since the kernel
showed no steady gain at 2,000; the crossover itself was not measured.

## What limits `train` now

On that Zen 3, 2M x 400 takes 4.8 s: 1.0 s outside the rounds, 0.7 s loading, 2.9 s for four Hessians and 0.1 s for the
last round. Release 0.1.0 computed two Hessians and takes 3.8 s. Only fewer Hessian operations can close the gap.

| Attempt, whole command in seconds | 2M x 100 | 2M x 400 | 500,000 x 2,000 |
|---|---|---|---|
| 8 workers of 2 threads (kept) | 1.6, 1.8, 1.9 | 4.5, 4.6, 4.7 | 28.6 |
| 2 workers, which sample half of their rows | 2.1, 2.3, 2.4 | 3.9, 4.1, 4.3 | |
| 1 worker, which samples a quarter | 3.4, 3.4, 3.6 | 5.1, 5.1, 5.4 | 19.0, 19.9, 21.1 |

In another series, 4 and 16 workers were within 0.3 s of 8. One worker uses half the processor time at 400 features but
keeps only 5 cores busy, probably because of the GIL.

Sampling a quarter of the rows on each of 8 workers, in one run on a busy machine, cut a Hessian round at 2M x 400 from
1.35 to 0.62 s and added one round of 0.2 s. It lowered the determinants' exponent from 1.0 to 0.8, so it changes the
method and was not adopted here.
