# Loading splits

The decision against a Parquet decoder is superseded by [parquet-decoder.md](parquet-decoder.md).

**Problem.** Loading was the largest cost of a retrain ([loading.md](loading.md)). The first gradient waited for all of
it, uncached files cost far more than cached ones, and each small file cost 50 ms.

Two threads, 400 features, snappy. The machine was oversubscribed (load average 60 to 75 on 32 cores), and runs minutes
apart differed by 2x. Each variant therefore ran in its own process, and the processes took turns. The figures are
median CPU seconds of 5 to 11 turns, into reused memory. `benchmarks/worker_roofline.py` measures the current code.

| Files | 0.1.0 | Splits and content hash, with 0.1.0's kernel | Now |
|---|---|---|---|
| 6 x 100,000 rows, plain float32 | 1.30 | 1.67 | 1.37 |
| The same, dictionary-encoded | 1.82 | 2.08 | 1.87 |
| The same, float64 | 1.77 | 2.36 | 1.95 |
| Plain, not in the page cache | 1.83 | not run | 1.38 |
| 30 x 1,000 rows | 1.54 | 1.78 | 1.05 |

**Large files in the page cache are no faster than in 0.1.0.** The changes only paid for the hash and for the work on
each split. Such a load is 1.8 to 2.5 times Arrow's decoding alone.

## Each change

| Change | Without | With | Kept |
|---|---|---|---|
| Direct I/O for uncached files (CPU seconds; worst wall time) | 2.15; 2.96 s | 1.38; 1.18 s | Yes |
| The same, if the page cache's pages were freed a moment earlier | 1.43 | 1.40 | |
| Several columns in one kernel call, which also chooses the shift (not isolated from the next row) | 1.67 | 1.37 | Yes |
| One thread for each of several splits, instead of two threads for each of two (10 files) | 2.62 | 2.10 | Yes |
| Checking each distinct schema once, with cheaper name and type lookups (100 small files, not alternated) | 3.8 | 3.1 | Yes |
| Batches of 2^17 or 2^21 cells instead of 2^19 | 2.62 | 2.90, 2.66 | No |
| Columns stored in file order instead of sorted order | 1.52 | 1.50 | No |
| Direct reads of 16 MB instead of 4 MB (wall time) | 1.8 s | 1.5 s | No: 300 to 600 MB more memory |

Reading 1.5 GB and discarding it took 2.9 to 3.3 CPU seconds through the page cache, 0.4 to 0.7 with
`POSIX_FADV_DONTNEED` after each read, and 0.05 with `O_DIRECT`. The page cache needs new pages, which this kind of
virtual machine must fetch from its host. Arrow's `pre_buffer` merges the ranges, so direct I/O needs no footer logic.

Round 1 evaluates each chunk as it arrives. On an emulated disk of 250 MiB/s, 25 files took 12.9 to 13.6 s for 12.7 s of
reading, and one file of ten row groups 5.5 s for 5.1 s.

## What did not work

- **A first load still pays for new memory:** 8.5 to 12.8 s for 4 GB, against 2.4 s for a reload. Touching 1 GiB cost 1.6
  to 3.6 CPU seconds with 2 threads and no less with 16. Small pages cost 0.6 s in that short test, but
  [loading.md](loading.md) found that this does not last. Faulting memory in at start-up would claim it before the size of
  the data is known.
- **Non-temporal stores** are in the new kernel, but its samples in a profile were 9% above the old kernel's, which had
  no hash. I expected it to be about twice as fast.
- **The new kernel compiles more slowly:** 7.2 CPU seconds, beside 5.7 s for the gradient kernel, which used to be the
  longest. Inlining in Numba's IR gave 6.3 s for two functions and 11.1 s for six. This affects only an empty kernel cache.
- **A Parquet decoder of our own** was not built. Snappy, copies and Arrow's readers are half of the profile, and Snappy
  alone a fifth, which it would not save.
- One comparison showed the new loader 40% slower. The script had not limited OpenBLAS, whose idle threads spun.
