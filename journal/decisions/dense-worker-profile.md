# A full-size worker's CPU time, against `74d3306`

**Problem.** On the same 8 machines, a warm retrain took 9.2 to 11.2 s at `74d3306` and 11.1 to 14.2 s at `1436b2ee`. `train --missing indicator`
was 17% slower than 0.4.0. In the leader's log, the median machine's three rounds took 3.2, 1.75 and 0.65 s, and the slowest machine's 5.5, 3.1 and 1.2 s.
That ratio is the same with and without reads, so the slowest processor sets the time, and a CPU second saved on a worker is about half a second.

Everything here ran on a shared Xeon guest (AVX-512) at a load average of 15 to 110, where one build's CPU time varied by 25% between minutes and
its wall time by a factor of 2. **Nothing was timed on separate machines or on an idle one.** The cluster was one replica and one worker with two threads on two
cores, a data directory of its own, 25 files of 100,000 x 400 outside the page cache, and a manifest with hashes. A warm retrain took four rounds.

## Where the time went

Shares of py-spy's samples of running threads in three warm retrains at `1436b2ee`, which took 9 to 10.5 CPU seconds each.

| Work | Share | Limit on one core |
|---|---|---|
| Gradient kernel, four passes | 19% | 0.26 to 0.34 s for a pass: `numpy.max` over the tiles |
| Page decoder: 45% Snappy, 25% copies, 20% CRC | 16% | 0.25 s to read 3.3 GB once |
| Store kernel | 13% | 0.3 s: the difference without its stores |
| Hessian kernel, a quarter of the rows | 12% | 0.7 s: 118 GFLOP at an assumed 2.6 GHz |
| The interpreter and Arrow while loading: batches, footers, labels | 15% | |
| Hashing of pages | 4% | 0.11 s from the cache |
| Direct reads | 3% | `dd` reads the files in 1.7 to 2.0 s of wall time |
| The gate's and the validation's sums | 4.5% | |
| Column samples and modes | 1% | |
| The served model's sums | 0.6% | |
| The interpreter around the other kernels, locks and the event loop | 12% | |

The limits add up to about 2.5 CPU seconds. The leader's updates take 0.2 s in all, mostly in the reproducible Cholesky factorization and its solves.

I expected one regression, but no suspect has more than 5%. There is no extra pass for the gate or the moments, no scoring-error round, and no timer between rounds.
Hashing, the gate's sums and the modes probably each add a little (I did not profile `74d3306` itself), so the gains had to come from the kernels that both versions share.

## What each change gains

CPU seconds on one thread, scaled from 400,000 to 2.5M rows, with cached files. Each figure is the median of four repeats. All commits ran at the
same time on eight cores, three times, with the cores rotated.

| Change | Measured | Before | After |
|---|---|---|---|
| Explicit vectors in the gradient kernel, and an odd point without a partner of zeros | One point | 0.60, 0.53, 0.62 | 0.50, 0.47, 0.54 |
| | Two points | 0.57, 0.50, 0.60 | 0.50, 0.50, 0.56 |
| | Three points | 0.96, 0.88, 1.03 | 0.76, 0.69, 0.79 |
| One loop summarizes, hashes and stores a float32 column | Store kernel | 0.93, 0.96, 0.99 | 0.50, 0.51, 0.55 |
| Batches of 16 float32 columns instead of 8 | A load | 3.76, 3.95, 4.16 | 3.76, 3.81, 3.99 |
| The roles are hashed by a kernel | A load | 3.76, 3.81, 3.99 | 3.59, 3.67, 3.93 |
| Sketches are merged without NumPy | A profile | 8.45, 9.55, 10.44 | 7.95, 8.16, 9.36 |
| A profile takes local float columns from the page decoder | A profile | 7.95, 8.16, 9.36 | 5.97, 6.06, 6.13 |

The two small gains of a load are near the noise. Content hashes are unchanged, and sums differ only in their order of addition.

Compiled for AVX2 on the same processor, all changes together take the store kernel from 1.23 to 1.29 s to 0.66 to 0.77 s, one point from 0.59 to 0.64 s to
0.45 to 0.48 s, and two points from 0.59 to 0.64 s to 0.51 to 0.53 s. No AMD processor was measured, and the earlier kernels were tuned on one.

## Together

The runs alternated at a load average of 14 to 46. "After" includes other changes that were merged in the same hour.

| The first warm retrain | `74d3306` | `1436b2ee` | After |
|---|---|---|---|
| Seconds | 4.73, 4.62, 5.00 | 5.95, 5.64, 5.99 | 6.34, 5.16, 4.68 |
| The worker's CPU seconds | 7.96, 7.85, 8.31 | 9.39, 8.96, 9.59 | 8.86, 8.11, 7.14 |
| Seconds outside the four rounds | 0.15, 0.16, 0.19 | 0.42, 0.32, 0.40 | 0.52, 0.37, 0.34 |

An earlier series at a load average of 50 to 107 gave 8.7 to 10.0, 10.7 to 11.7 and 8.8 to 11.8 CPU seconds, and wall times that were mostly noise.

| `train`, 2M x 400 on 8 cores: seconds (CPU seconds) | `f22f192` | `1436b2ee` | After |
|---|---|---|---|
| Defaults | 3.77, 3.63, 3.52 (18.0, 16.9, 16.1) | 2.95, 3.52, 3.57 (13.3, 17.2, 16.9) | 2.66, 3.42, 3.34 (12.2, 15.5, 15.2) |
| `--missing indicator` | 3.48, 4.49, 4.45 (17.2, 22.9, 22.6) | 4.75, 5.26, 5.36 (24.0, 26.2, 26.6) | 4.56, 4.68, 4.46 (21.3, 21.1, 20.9) |

With indicators, the coefficients before and after differ by at most 6e-10, after the same 7 rounds. **The worker's CPU time is back at about that of `74d3306`, but its wall time
is not, and `train` gains only 3 to 10%, which cannot reach 6 times glum's speed.** glum was not timed again.

## What did not work

| Attempt | Result |
|---|---|
| 512-bit vectors for all kernels (`-prefer-256-bit` off) | The old gradient kernel gained 10%, the store kernel 2% and the sketch 22%. The Hessian lost up to 10% |
| Prefetching to L2 instead of L1 | No change, in either gradient kernel |
| Batches of one column, so that decoded values stay in L2 | The kernels did not change, and the interpreter took 2 s more |
| Folding the CRC in a window of 16 KB | Decoder: 1.38, 1.48, 1.51 against 1.37, 1.41, 1.50 s. Reverted |
| No branch for Snappy's runs of one byte, which are 36% of the tags of 0/1 columns | 1.64, 1.64, 1.65 against 1.63, 1.64, 1.65 s |
| Three or six concurrent loads | The two cores idled 2.7 to 2.9 against 2.5 s in a retrain, but CPU time rose and the loading round was no shorter. My first two trials set the constant in a process whose launcher then re-executed, and changed nothing |
| Reading each 768 KB with NumPy before `xxhash`, which holds the GIL | No change in idle time, in one run |

## What is left

- About 0.2 s more than at `74d3306` passes outside the rounds: before the first request, and in the leader's updates. I noticed that too late to trace it.
- In a warm retrain the two cores idle for 1.8 to 2.5 s, against 1.4 to 1.6 s at `74d3306`. The item above explains half of the difference. Threads rarely
  wait for the disk, so I suspect the GIL: page hashes hold it for 0.45 s, and everything else for 2 s. A run without hashes was lost to other load.
- A plain page is copied twice after its CRC. Decompressing into the column would save about 0.15 s, but the decoder writes beyond both ends of its target.
- A slice costs about 3 ms in the interpreter in every round. Longer slices would halve that, but would change the gate's samples.
- `--missing indicator` still reads every file twice.
