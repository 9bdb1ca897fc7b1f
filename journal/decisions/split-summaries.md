# Summaries of splits that do not fit

## Problem

A worker read the rows that did not fit again in every round: 3 to 4.5 reads warm, and one more for the renewal. At 100 MB/s, an hour of
2 billion rows on 100 machines takes 270 s for one read, so even two reads nearly miss the deadline.

## Options

| Option | Verdict |
|---|---|
| Exact sums at an anchor plus a leverage-weighted sample | Chosen. Its error depends on the sampled rows, and not on the rows read |
| 8-bit rows | Measured below. They hold 3.6 times as many rows at 400 features, so a day's window still needs over 4 times the memory of 800 machines |
| A cache on the local disk | It turns reads of the store into reads of the disk, but does not lower their count. With equal speeds it gains nothing; by calculation, it needs a disk of over 1.3 GB/s to keep three more reads of 27 GB within 60 s |
| Only the exact Hessian at the anchor | The third-order term is systematic, and no sample corrects it. Not built |

On 2M x 20 (`experiments/quantized_rows.py`), the optimum of 8-bit rows had a gap of 5e-8. With the exact gradient at a warm start of gap 1.1e-3, it had
1.6e-9. So they could serve up to 3.6 times the memory without a pilot, but no further, and they need new kernels.

## Where summaries live

Summarizing replaces eviction. A chunk is loaded and evaluated whole, and becomes a summary only when another chunk needs its memory.
So data that fits never meets this code, and data at 1.2 times the memory mostly stays exact. A summary is a `SplitRows`, so the cache,
the scheduler and the kernels treat it as a resident chunk.

The leader does not predict whether the rows fit: compression and column selection make that guess wrong by up to 10 times. Round 1
`holds_rows`, so a full worker waits and says so. Without the wait, each new hour and each new leader would have begun with an exact
round, which discards the window's summaries.

A replaced summary shifts the loss by more than a late step lowers it. Each complete round therefore takes the base's loss from its own
parts. Only the comparison changes, so the replay formula does not.

## The steps, each by itself

16M x 20 on 32 in-memory workers, shuffled, one seed (`benchmarks.summary_reads`). Streaming takes 7 reads cold and 4 warm, renewal included.
Without the sampled check, every case that ends with one would take one more read.

| Rows for each feature | First order: reads cold, warm | First bound and true gap, warm | With the exact Hessian (8M rows): reads | First bound and true gap, warm |
|---|---|---|---|---|
| 190,000 | 1, 1 | 1.7e-9, 1.2e-10 | | |
| 48,000 | 2, 2 | 4.3e-8, 1.1e-9 | 1, 1 | 1.7e-10, 7.5e-12 |
| 19,000 | | | 2, 2 | 2.4e-8, 1.3e-11 |
| 7,600 | 2, 2 | none, 8.5e-8 | 2, 2 | 3.9e-7, 1.2e-10 |
| 1,500 | 3, 3 | none, 1e-6 | | |
| 530 | 4, 3 | none, 3.2e-6 | | |

The pilot lowered the anchor's gap from the warm start's 9e-4 to 6e-5 at 48,000 rows for each feature, and the remaining gap is proportional to it.

The exact Hessian lowers the true gap a hundredfold, but the memory for one read only fourfold, because the bound's worst-case term then
dominates. It costs a second multiplication of every row, so wide summaries do without it. At 400 features and 900 rows for each, summaries took
4 reads and more time than streaming; hence the limit of 2,000.

## The bound

The checked point depends on the sample that produced it, and no inequality for a fixed point applies to it. I tried three ways, on paper:

| Way | Why not, or why |
|---|---|
| Matrix Bernstein, uniform over the points | About 55 times the true gap before any other slack, and the loss is not quadratic |
| Bound the error at the true optimum, which is fixed | Tightest, but its variance depends on that unknown point, and nothing observable excludes a distant one |
| A second, independent sample | Chosen. It doubles the variance, but fixes the direction too, so scalar inequalities suffice |

Every row's leverage is exact. A sketch of 32 columns needs a slack of 20 or more on the largest term, which already dominates.
That costs 0.2 million operations for a row of 400 features: two busy cores summarized 360 MB/s, against about 1.2 GB/s for a streamed pass.
So from the page cache, a retrain that needs three or four reads is slower than streaming was. I accept that: such data would fit in memory.

## Wrong guesses and failures

- The first cluster run hung, because the worker's report omitted that its memory was full. The second read twice, because a starting round
  was sent ahead of its reference, in which leverage is measured.
- Splits were dealt in path order, so the pilot saw a prefix of the snapshot. They are now dealt as a Latin square. With 3 or 4 workers,
  regional files and room for two splits each, the pilot still misses regions, and the retrain takes two reads.
- A pilot drove the coefficients of columns that it had not seen to 0. The last retrain's Hessian is now its prior. Averaging that over the
  sites first made each site's floor fail.
- Freed summaries stayed on the heap: a worker with a limit of 360 MB peaked at 925 MB. The cache now trims it.
- Under small limits, the probes that protect against hung files read most pages twice. Beside summaries they start only once a load has hung.
- A compaction could finish after an exact scan had begun, and hand it a summary. Found by reading; the scan now checks each chunk as it takes it.

## Differential tests

With every split summarized at a share of 0.3, 300 problems gave 1,266 retrains with no wrong `converged`, and no sampled bound below its
true gap, passed or not. The 8 problems with a retrain that should have converged and did not have one without summaries too:
22 such retrains in both cases. The first 100 problems ran before the exact Hessian was added.

## Not tried

A second pilot at a quarter of the read, which would lower the error 2.5 times by calculation and repair unrepresentative pilots; reading again
only the summaries that fail the check; summaries for id models.
