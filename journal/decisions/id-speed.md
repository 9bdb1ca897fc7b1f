# A page decoder for id columns, and compiled scoring

Loading was a third of `train --ids`, and scoring 200 rows missed its target of 1 ms.
All times are from 4 cores of a machine whose load average was 20 to 95 on 32 cores. The same code varied by a factor of 2.

## Loading

The largest item was Arrow's reader, which inserts each Parquet dictionary into a hash table again. Each column chunk also
took dozens of calls that release the GIL. The page decoder now hashes a dictionary's values once and writes each row's index,
so a column takes three kernel calls: decode, insert, expand. It reads nulls, plain pages and slices of row groups.
Arrow still reads other codecs than Snappy, delta encodings, lists, and a column chunk with a text that may differ from its identity.

`train` on 4M rows with 4.66M ids, alternating. Every run wrote coefficients with the same SHA-256.
The second row also has the later changes to the gate, which do not touch loading.

| Version | Round 1, seconds | Whole command, seconds |
|---|---|---|
| Arrow | 6.4, 9.5, 10.3 | 18.2, 24.1, 27.9 |
| Page decoder | 3.9, 4.8, 6.1 | 17.5, 18.1, 22.4 |

The first decoder appended each dictionary entry at its first use, and read texts byte by byte: 15 ns a cell.
Appending a whole dictionary and reading 8 bytes at once gave 6 ns, but the unchanged insertion fell from 8 to 5 ns between those
two profiles, so the gain is nearer 1.5 times. The two changes were not timed separately.

## What remains serial

A sampled profile puts about 5 of 16 s outside the parallel kernels: the event loops, which copy vectors through WebSocket frames
(2.5 s), MessagePack and joins (1 s), and copying and hashing new vectors (1 s). The two processes overlap in part.
By projection this is most of the time on 16 cores. Page faults are 19% of all CPU time.

| Allocator setting | Page faults, thousands | Seconds after round 1 |
|---|---|---|
| Default | 996, 989, 1,076 | 11.1, 11.5, 14.3 |
| Coordinator only: one arena, mmap threshold 256 MiB, trim threshold 512 MiB | 747, 808, 765 | 11.0, 14.8, 12.1 |
| Default, in the series of the next three single runs | 976 | 13.4 |
| All processes: the two thresholds | 641 | 15.4 |
| All processes: the two thresholds and one arena | 489 | 9.8 |
| All processes: `glibc.malloc.hugetlb=1` | 551 | 10.2 |

None was kept. The first shows no gain in time. The last two may gain, but their effect on a worker's memory limit was not measured.

## Scoring

Hashing and searching were 60% of a call. The search kernel prefetches for 256 keys at a time, for all fields in one call.
Readers use the kernels only if they are already cached, since compiling takes seconds; otherwise NumPy gives the same bits.
A single row does not load them. In pandas, building 39 Series took longer than scoring them, so the frame's arrays are read directly.

`id_scoring --calls 200`, medians in ms, three alternating runs:

| Version | Arrow | Dict of lists | Dict of arrays | pandas |
|---|---|---|---|---|
| NumPy | 1.05, 1.88, 2.12 | 1.24, 2.44, 2.61 | 0.97, 2.03, 1.37 | 4.02, 4.46, 3.72 |
| With kernels | 1.11, 1.32, 1.30 | 1.70, 1.86, 2.02 | 1.36, 1.35, 1.23 | 3.44, 3.24, 3.32 |
| Also without Series, and hashing 8 bytes at once | 1.37, 1.27, 1.13 | 1.51, 1.62, 1.37 | 1.14, 1.48, 1.10 | 1.89, 1.89, 1.89 |

The target is missed in these runs. In the fastest pair of runs, in thread CPU time, the four medians fell from
0.91, 0.99, 0.85 and 3.01 ms to 0.67, 0.70, 0.59 and 1.32. The search still takes about 0.3 ms, probably in TLB misses on the mapped file.
