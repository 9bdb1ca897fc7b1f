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
200 x 4 MB. Shared cores were therefore not the whole cause, which is still unknown. A 4 MB file took a median of 2 requests and at
most 4. Ten adjacent columns took 1.12x their bytes in one run on one core, where each footer was fetched up to three times.
