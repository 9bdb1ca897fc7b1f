# Reading files from an object store

## Problem

Every group of columns opened the file again and sent its own requests. A retrain on 8 files of 160 MB took a median of
36 to 44 requests for each file, and 42 listings. The goals: two requests plus one for each 32 MB, at most 1.15x the needed
bytes, and at most 1.3x the larger of the local time and the link's.

## Design

One request fetches the footer, whose size is predicted from the last 16 files. The column chunks of the split's row
groups are then merged into requests of 32 to 64 MB. The smallest gaps are included, up to 10% of the needed bytes, and
all gaps up to 64 KiB. A response can be decoded while it arrives. A load runs at most 128 MiB ahead, and reserves that
memory from its start to its end. CSV and Arrow files use the same mechanism, with their first bytes kept for the schema.

## What was tried

Receiving 3.2 GB on one core, in CPU seconds, two runs:

| Destination | User + system |
|---|---|
| None: the blocks are discarded | 1.3, 1.5 |
| obstore's `bytes()` | 5.5, 5.5 |
| Arrow's client and memory pool | 1.8, 3.2 |
| A new NumPy array, with huge pages | 3.5, 3.1 |
| A reused array, blocks as they arrive | 3.7, 4.5 |
| A reused array, blocks merged to 1 MiB | 2.7, 2.7 |

Page faults cost more than the transfer, so responses go into the loader's pooled buffers. Merging blocks looked better
here, but not in the loader: a warm load of 1.28 GB took 2.95 and 3.1 s of CPU time with blocks of 256 KiB, and 2.3 and
2.6 s without merging. The same load from the page cache took 1.1 and 1.2 s. Only blocks under 64 KiB are merged now.

Requests of at most 32 MiB missed the goal, because each split of a file rounded up: 43 requests for a file of 801 MB, and
a median of 7 to 9 for 160 MB. Rounding down gave 25, and 5 to 6.

## Results

`benchmarks/object_store.py`: real clusters, MinIO, 30 ms, 90 MB/s for each connection. The nodes, MinIO and the proxy
shared 3 cores of a busy machine, and the local copy was in the page cache. Seconds are from the submission to round 1.
A * marks runs from before the rounding was changed.

| Files | Workers | Local | S3 | Requests: median, most, allowed | Bytes |
|---|---|---|---|---|---|
| 8 x 160 MB, before this work | 2 | 1.4, 1.7 | 6.1, 6.8 | 36 to 44, 57, 6 | 1.00, 1.05 |
| 8 x 160 MB | 2 | 2.7, 0.8 | 5.0, 5.0 | 5, 6, 6 | 1.00 |
| 8 x 160 MB, row groups of 4 MB | 2 | 1.0, 1.4 | 5.0, 6.6 | 6, 7, 7 | 1.00 |
| 1 x 801 MB | 2 | 0.5, 0.6 | 2.3, 3.7 | 25, 25, 27 | 1.10 |
| 4 x 320 MB, one row group each * | 2 | 1.8 | 3.7 | 12, 12, 12 | 1.00 |
| 200 x 4 MB * | 2 | 1.3 | 3.4 | 2, 3, 2 | 1.00 |
| 2,000 x 40 KB * | 1 | 6.3 to 6.7 | 13.3 to 14.9 | 1, 2, 2 | 1.00 |
| 10 adjacent columns of 350 * | 2 | 0.3 | 1.1 | 8, 9, 6 | 1.19 |
| 10 scattered columns of 350 * | 1 | 0.3 to 0.7 | 1.3 | 33, 34, 6 | 1.04 |

## Misses

- The time is 1.8x to 6.6x the local one. The proxy alone takes 1.2 CPU seconds for each GB on the same cores, so these
  runs do not isolate the link. Receiving also costs the worker about 1 CPU second for each GB, as much as loading from
  the page cache. Even discarding the bytes costs 0.4, so a worker with no idle core cannot reach 1.3x of that time.
- S3 has no request for several ranges, so the goals for requests and for bytes conflict when few columns are selected.
  Bytes were given priority.
- The 1.19x for adjacent columns was not traced. A footer is 2% of the needed bytes, so a row group that two splits or a
  backup both read is the likely cause.
- The leader reads one footer for the feature names, and a footer above the prediction takes one more request.
- An Arrow IPC file is received whole, whatever the selected columns.

## On separate cores

The nodes had 4 cores, and the proxy and MinIO 2 each, while other jobs saturated the machine. The local copy was not cached.
Round 1 on S3 took 2.0x, 2.4x and 4.2x the larger of the local time and the link's for 8 x 160 MB, and 2.7x and 4.4x for
200 x 4 MB. Shared cores were therefore not the whole cause. A 4 MB file took a median of 2 requests and at
most 4. Ten adjacent columns took 1.12x their bytes in one run on one core, where each footer was fetched up to three times.

## Where the time went

A timeline of every request and load, for 8 x 160 MB: 3.86 s on S3, and 1.77 s locally.

- 0.58 s passed before the first load, against 0.06 s. The leader and then the workers imported the S3 client (0.29 s), and the
  leader sent six sequential requests: the marker, the manifest, the listing and three footers.
- The workers were then limited by CPU time, 9.5 s against 6.0 s. All 22 first requests were in flight together, so neither the
  dealing nor the number of loads was the cause.
- In one `perf` profile, 57% of the samples were the kernel clearing new pages. Responses complete together, so 12 chunks were
  decoded at once, each with its own buffers: a peak of 1.4 GB for 640 MB of files, against 0.86 GB locally. New pages are also
  the main noise on this virtual machine: the same local load took 0.31 to 1.65 s.
- A small last column lies inside the footer's response, so reading the label sent no request. The files of a packed split, which
  overlap only in that read, were fetched sequentially. This surfaced when a limit of two decoding chunks doubled their time.

One pipeline on 2 cores, medians of five runs in shuffled order, at a load average of 58 to 69:

| Variant | 4 x 160 MB, s | Peak, MiB | 100 x 4 MB, s |
|---|---|---|---|
| Before | 2.64 | 1,407 | 2.40 |
| Requests start when an input is opened | 2.24 | 1,355 | 1.68 |
| That, and the copy releases the GIL | 1.83 | 1,433 | 1.80 |
| That, and three chunks decode at once | 2.13 | 1,106 | |
| All three | 1.37 | 1,099 | |

Runs of one variant differed by up to 2.7x. The final code limits only chunks whose responses are complete, so that a stalled read
blocks no other split. A file whose label comes first therefore gains little from the limit. In six more runs each, it took
1.67 s against 2.63 s, and for the small files 2.37 s against 2.74 s. Nodes now also import the client when they start, and the three
footers are read concurrently; these two were not timed separately.

No gain was visible from: blocks of 1 MiB, no heap trimming, 6 or 8 loads instead of 16, or 2 GB of spare buffers (one to three runs
each); reading adjacent column chunks in one call; and passing the responses' pages on to the tiles, which saved only 50 MiB more.

## Results with these changes

Two workers on 4 cores. The ratio is the time to round 1 on S3 over the larger of the local time and the link's. The S3 run follows the
local one, whose freed pages may favour it. The first four rows alternated, at a load average of 52 to 74 on 32 cores; it fell
from 40 to 9 during the others.

| Files | S3, s | Ratio | Requests: median, most, allowed | Bytes |
|---|---|---|---|---|
| 8 x 160 MB, before | 3.74, 4.99, 3.27 | 2.19, 2.21, 1.77 | 5 to 6, 6, 6 | 1.09, 1.00, 1.00 |
| 8 x 160 MB | 3.20, 2.15, 2.42 | 1.21, 1.20, 1.39 | 5 to 6, 7, 6 | 1.00, 1.00, 1.09 |
| 200 x 4 MB, before | 4.70, 4.88, 4.21 | 2.41, 1.99, 3.64 | 2, 4, 2 | 1.02, 1.02, 1.00 |
| 200 x 4 MB | 3.05, 2.80, 3.13 | 1.59, 2.16, 1.69 | 2, 4, 2 | 1.00, 1.02, 1.00 |
| 1 x 801 MB | 1.67, 1.70, 1.14 | 2.66, 1.78, 1.85 | 23, 23, 27 | 1.00 |
| 10 adjacent columns of 350 | 0.69, 0.56, 0.59 | 2.50, 1.92, 2.28 | 7 to 8, 10, 6 | 1.12, 1.20, 1.20 |
| 2,000 x 40 KB | 5.74, 7.86, 7.30 | 2.03, 2.65, 2.16 | 1, 2, 2 | 1.02, 1.04, 1.02 |
| 4 x 320 MB, one row group each | 1.82, 1.96, 2.65 | 1.11, 1.31, 2.37 | 11, 12, 12 | 1.00 |
| 8 x 160 MB, row groups of 4 MB | 2.87, 2.92, 3.52 | 1.59, 2.10, 2.35 | 6, 7, 7 | 1.00 |
| 10 scattered columns of 350 | 0.89, 0.88, 0.89 | 2.13, 2.21, 2.22 | 34, 55, 6 | 1.12, 1.12, 1.20 |

Only 3 of 24 runs meet 1.3x. Receiving and decoding share the cores, so their times add, and four sequential requests precede
loading. The steps of 0.08 in the bytes equal two of 24 splits, which suggests backups; they were not traced.
