# Scans, backups and the memory limit

**Problem.** The scheduler needs several scans at once, and backups that harm no primary. Workers also exceeded their
limits: 6.8 GB under 2.8 with a vector column, and 3.7 under 1.5 with direct reads.

## Eviction

Primaries evict each other by their own bytes alone, so a backup cannot cause it. A sixteenth of the limit holds no rows.
A backup without room passes through that reserve in chunks of half its size. A seeded test of three concurrent scans
refuted two first versions:

- Evicting a scan's last chunk frees nothing, because the reader's loop variable still refers to it. Loads then waited for
  the deadlock timeout and exceeded the limit. That chunk is evicted only if no running work will free memory.
- A backup that sized its chunks by the free memory lost that room to primaries in 3 of 100 seeds, after its first chunk
  was taken. It now sizes them by the reserve, unless the whole allocation is expected to fit. 150 seeds pass.

## Memory outside the limit

| Cause | Change | Peak above the limit, 8 threads |
|---|---|---|
| Each direct read took 8 MiB, and kept it | Buffers by size class, with 96 MiB spare at most | 2,200 MB, then 159 |
| A vector column was decoded whole, and not counted | Batches of 2^20 elements, reserved with their chunk | 4,000 MB, then 1,385 |
| glibc's arenas each kept their peak | `release_unused` after a chunk that used the heap | CSV: 3,505 MB, then 445 |
| `ParquetReader` pre-buffers by default, so finding a vector's length read the whole column | No pre-buffering | With the row above: 1,385 MB, then 265 |

Flat Parquet files exceeded limits of 400 to 1,000 MB by 11 to 246 MB over a whole retrain. All these are `VmHWM`; no
cgroup cap was applied. I first blamed reference cycles for the CSV growth, but disabling the collector changed little. It
appeared only with the system allocator, which local clusters select. In one round on eight CSV files under a limit of
381 MiB, the peak was 2,211 MiB, 1,292 with one arena, 913 with fixed mmap and trim thresholds, 733 with trimming, and 650
with mimalloc.

With a full cache, only one or two vector chunks have room to load at once. Setting aside up to a third of the limit for
their buffers took a streamed round from 10.4 to 8.6 s (one run each), but doubled its CPU time, so I did not keep it.

A row group above a third of the limit is still read once for each of its chunks, though only the needed pages are decoded.

## Rounding errors

Large blocks dropped the float32 rounding errors of columns with a small deviation, assuming that the penalty dominates
them ([storage-precision.md](storage-precision.md)). The loader cannot know that: cached rows serve any `l2`, including 0,
where the gap was 7e-3. They are now always kept, which doubles the memory of such float64 columns.

## CSV parser threads

With three parser threads, one reader's peak beyond its two spans was 66 to 163 MiB (10 and 100 columns, of floats and of
digits), and up to 399 MiB if the heap was not trimmed after each span. The allowance rose from 48 to 160 MiB.
