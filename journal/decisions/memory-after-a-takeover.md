# Memory after a takeover, and splits that have begun

**Problem.** On 200 machines with 8 GiB, workers that took over splits peaked about 700 MB above their limit. Their logs showed
two steps of 300 MB, in rounds 2 and 3 of a retrain with faults.

**Reproduction.** Three workers, each on 2 cores with a limit of 5,985 MiB, shared 75 files of 100,000 x 400 for each hour. One
was slowed, frozen or paused in turn, and some hours had 120 files. A thread sampled the tiles, the spare pages and `mallinfo2`.

| Version | Hours | Peak above the limit, MB, by worker |
|---|---|---|
| Before | 10 | 927, 1,004, 524 |
| The first three changes below | 16 | 150, 160, 181 |
| All four | 16 | 185, 124, 183 |

I suspected spare pages, and tracebacks that keep a cancelled load's tiles. Neither was the cause: tiles and spare pages stayed
below the limit. The heap held up to 640 MiB during evaluation, against 110 MiB, and glibc then kept it.

1. **A row count of 0 meant no sampling.** The pipeline reported 0 while any primary was not loaded, which is exactly the round
   of a takeover. The worker then scored every row twice in float64, and computed its Hessian from all rows. The count of a new
   split is now estimated from its bytes.
2. **Scored rows were kept until the end of a part.** That is unbounded with a holdout or a wrong estimate. The statistics are
   additive, so each slice is now reduced at once.
3. **Mappings are rounded to huge pages,** by 2.3% here, which was not counted.
4. **Cached splits that became primaries could occupy the reserve.** A backup then waited a second for each chunk, and exceeded
   the limit. It now evicts what lies beyond the row capacity. I first blamed partly cached backups; a test refuted that.

The first three were not measured separately. Trimming the heap between retrains was not needed, and would cost page faults.

## Abandoning a split

A load could already be cancelled within one task of 4 to 15 MB. But a part cannot drop a split of which it has evaluated a chunk,
and these files have two. Sums could be kept by split, but the Hessians are too large for that. A scan now takes a split's
chunks only after its load, unless a load waits for memory. A stalled read therefore no longer binds its part either.

Seconds for 2.5M x 400 on 2 cores of a busy machine, alternating in one process, seven runs each:

| Chunks are taken | Warm load: median, range | Streamed round under 800 MB |
|---|---|---|
| At once | 2.30, 1.92 to 2.72 | 1.85, 1.64 to 1.97 |
| After the load | 2.17, 2.00 to 2.70 | 1.90, 1.55 to 1.97 |

With all changes and separate processes, nine warm loads each took a median of 1.84 s before (1.66 to 2.53) and 2.16 s after
(1.82 to 2.48). Processes of one version differed by more than that, hence the comparison above.
