# A cache of splits within a memory limit

The handling of moves and the memory figures are superseded by [memory-accounting.md](memory-accounting.md).

**Problem.** A worker of 0.1.0 held one shard, read whole for each retrain, and ran out of memory if that did not fit.
A pool worker holds many splits, which move during a load, outlive a retrain in a window, and may exceed its memory.

Figures are from a shared virtual machine at load averages of 15 to 75 on 32 cores, with two threads.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Unit of memory | A chunk: one row group, cut to half the limit at most | The split. The leader knows neither a file's decoded size nor how to divide a CSV file, so one split could exceed the limit |
| What stays in memory | No fixed set. A load evicts a chunk that the current round has finished with, and a round starts with what is cached | Pinning a prefix needs the total size in advance. LRU is the worst policy for a cyclic scan: it would read everything in every round |
| Order of evaluation | Whichever chunk is ready. Results are sorted by split before they are added | The allocation's order: one stalled read would idle the threads, and cached chunks could not make room |
| Isolation of a stalled read | One daemon thread for each load, which stops counting once its split has moved | A fixed pool, which a few stalled reads exhaust |
| An allocation that changes during a round | The scan continues, unless it has already evaluated a split that left | Always restarting repeats a Hessian, or all of a streamed round's reading |
| Idle splits | Those outside every model's window give their pages to the next load, even below the limit | Keeping all up to the limit. Ten shard workers on one machine would each grow to 80% of it, and new pages are slow |
| Content hash | A sum over the cells of XXH3's accumulation step, keyed by the row, in the store kernel | A streaming hash depends on the order and on the chunks, which differ between workers with different limits. A sum that is linear in the row index misses two flags that move in opposite directions |

Only the chosen designs were built; the others were rejected by argument.

## Streaming

25 files of 100,000 x 400 (4 GB of rows) with a limit of 800 MB. The disk is emulated: one request at a time at
250 MiB/s, with no credit for idle time. Reading the files once takes 12.7 s.

| Measurement | Result |
|---|---|
| Round 1 | 13.6 s, or 1.07 times the reading |
| Later rounds | 11.1, 11.5 and 11.5 s, or 0.9 times: a sixth of the rows is still cached |
| Peak memory | 919 MB |
| Peak memory with a limit of 400 MB, dictionary-encoded and float64 files | 670 to 710 MB |

If the files are in the page cache, decoding is the limit: a streamed round took 2.2 s (worst of three 3.7 s), where
Arrow's decoding alone took 1.2 s.

## Failures

- **Buffers exceeded the rows.** With direct reads of 16 MB, the peak at a limit of 400 MB was 960 MB with mimalloc and
  1,300 MB with glibc, which keep freed buffers for each of Arrow's I/O threads. Reads of 4 MB into shared buffers gave
  670 MB.
- **An aborted round held a chunk.** Its traceback was in a reference cycle, so the chunk counted against the limit until
  a garbage collection, and loads waited for their deadlock timeout. The test with random moves took 7.8 s instead of
  0.9 s, and logged each time that it exceeded the limit.
- **Concurrent loads counted the same spare pages,** so some took new ones, and the cache grew with every retrain.
  Page faults were 8% of a reload's profile. Eviction for reuse now happens inside the allocation.

## Row groups

Arrow cannot skip rows inside a row group, so a part of one costs all of its reading and decoding. The leader planned
by bytes alone, and would have cut a 150 MB file with one row group into three parts. An inventory now states the row
group size of the largest file, and the leader divides a large row group only if it exceeds a worker's share.
