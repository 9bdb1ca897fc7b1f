# The CPU time of a remote load

**Problem.** Loading from S3 took up to 2.7 times the larger of the local time and the link's, against a goal of 1.3
([object-store-reads.md](object-store-reads.md)). For 200 files of 4 MB, warm workers used 11 s of CPU time, against 3 s locally.

## Causes

One warm pipeline on 2 cores of a busy machine. Median seconds of four loads; the steps are cumulative unless marked "alone".

| Variant | 4 x 160 MB | 100 x 4 MB | 1,000 x 40 KB |
|---|---|---|---|
| From the page cache | 0.43 | 0.58 | 1.45 |
| Before | 1.79 | 1.69 | 3.75 |
| Alone: no heap trimming after each remote chunk | 1.68 | 1.27 | 4.77 |
| Alone: that, and 2 GB of spare buffers | 1.15 | 1.58 | 4.72 |
| No trimming, responses in the tiles' pages, fewer threads | 1.18 | 1.36 | 2.20 |
| Adjacent column chunks in one read | 0.99 | 1.10 | |

- **Page faults.** The pool of buffers keeps 96 MiB, and 640 MB of responses were in flight. Responses above 8 MiB now take the
  tiles' spare pages and return them. The peak fell from 1,540 to 1,021 MiB, against 910 locally.
- **The GIL.** Up to 80 threads parsed footers, and each block woke its reader: 130 context switches for a 40 KB file, against 25
  locally. Helper threads now only wait for bytes, and a reader is woken when its range is complete. That leaves 35.
- **An idle link.** The leader deals by progress, which began with decoding. The last request of 8 x 160 MB thus started after 1.4
  to 1.9 s. Arrival now counts as half of a chunk's progress. With three quarters, it started after 0.7 s, but two of six cold
  runs had needless backups.
- **Splits by file size.** Ten of 350 columns were divided like the whole file, and each worker fetched each footer. Several row
  groups now form one split: at most 5 requests for a file instead of 10, and 1.07 times the bytes instead of 1.20.
- A request now ends when its load is cancelled. One listing failed all 7 retries after a long pause, presumably on pooled
  connections whose far end was closed, so they now expire after 15 s.

No gain came from blocks of 0.5 to 2 MiB, smaller decoding tasks, or more spare buffers. Six loads slowed large files to 1.57 s.

## Results

Two new workers on 4 cores; the proxy and MinIO had one each. Other jobs kept the load average at 18 to 60 on 32 cores. Loading is
the duration of round 1. Earlier entries timed from the submission, which adds four sequential requests of the leader, about 0.2 s.
These runs preceded one small change, which drops a response as soon as it has been passed. The first three rows alternated.

| Files | Before, s | After, s | Ratio after | Final ratio from the submission |
|---|---|---|---|---|
| 8 x 160 MB | 1.86, 2.24, 2.33 | 2.38, 2.46, 2.12 | 1.25, 1.20, 1.05 | 1.51, 1.30, 1.55 |
| 200 x 4 MB | 3.47, 3.40, 2.51 | 1.92, 2.21, 1.98 | 1.09, 1.82, 1.41 | 1.98, 1.73, 1.72 |
| 2,000 x 40 KB | 6.80, 6.24, 7.02 | 4.74, 4.27, 5.51 | 1.56, 1.32, 1.86 | 1.50, 1.41, 1.54 |
| 8 x 160 MB, row groups of 4 MB | | 2.44, 2.27, 2.04 | 1.38, 1.48, 1.80 | 1.32, 1.92, 1.38 |
| 4 x 320 MB, one row group each | | 1.90, 1.76, 1.71 | 1.21, 0.92, 1.07 | 1.00, 1.52, 1.76 |
| 1 x 801 MB | | 1.20, 1.30, 1.37 | 1.22, 1.15, 1.26 | 1.71, 1.57, 1.13 |
| 10 adjacent columns of 350 | | 0.38, 0.31, 0.32 | 1.30, 0.94, 0.92 | 1.42, 1.45, 1.92 |
| 10 scattered columns of 350 | | 0.75, 0.71, 0.58 | 2.09, 1.89, 2.05 | 2.36, 2.83, 1.92 |

Here 13 of 24 runs met 1.3. In the [final series](../../docs/performance.md#one-machine), at a load average near 50, 6 did.
Large files gained nothing on new workers, which spend 5 s of system time on new pages in either version.

## What remains

- Scattered columns cannot meet both limits, because S3 serves one range for each request. Six requests would transfer over 30
  times the needed bytes, so they take 32. In one run of six, backups raised that to 62, and the bytes to 1.31 times.
- The leader reads three footers. Those files can take 3 requests although they are under 32 MB.
- With a manifest, the fingerprint of a large file adds 18 requests and one for each label chunk. The benchmark has no manifest.
- A worker that streams from S3 has room for few responses. With 1.3 GB under a limit of 400 MB, a round took 13 s, before
  and after. Its peak was 151 MB above the limit.

## After the page decoder's single call

A warm hour on Spark's files (1.95 GB, 2 cores) took 3.2 to 4.0 s and 5.0 to 5.4 CPU seconds from the page cache, and 4.0 to 4.7 s and 6.1 to 7.0
from a loopback endpoint. The benchmark's endpoint had been part of the earlier difference: its Python loop served 0.7 GB/s, and it now uses `sendfile`.

Receiving 1.92 GB alone, in CPU seconds: 0.65 for a raw socket that reads into the final buffer, 0.73 to 0.92 for obstore with the blocks discarded,
and 0.85 with our copy. So a client of our own could save about 0.2 s, and only without TLS, where Python reads 16 KB for each release of the GIL. It was not built.

On a busy machine, all samples of `perf` were divided by those in the kernels, whose work is constant. One run each:

| Variant | All samples | The operating system's |
|---|---|---|
| From the page cache | 1.73 | 0.24 |
| S3, blocks as they arrive | 2.36 | 0.65 |
| Blocks merged to 1 MiB; to 4 MiB | 2.93; 2.45 | 1.22; 0.72 |
| Copying without releasing the GIL | 2.34 | 0.66 |
| 4 receiving threads instead of 128 | 2.31 | 0.61 |

Our guess that thread switches dominate was wrong, and none of these was kept. Of the worker's time, `recvfrom` takes 10%, which on loopback includes
the sender's transmission, all switches 6%, and `memmove` 4%.
