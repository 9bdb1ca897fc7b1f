# The coordinator's time for a round

These figures precede [scheduler.md](scheduler.md), and `benchmarks/leader_scale.py` has replaced their benchmark.

## Measuring it

My first benchmark let simulated workers answer at once from a cache. It gave 603 ms for 1,000 direct workers, but each
commit then competed with the next gather for the leader's one event loop, which does not happen when workers compute for
seconds. With a fixed second of computation, subtracted afterwards, the same case gives 398 ms. **That is a change of
method, not a gain.** Both miss the goal of 250 ms.

## Where it goes

From `py-spy` on the leader, on a loaded machine:

- **1,000 direct workers: the broadcast.** A request holds about ten float64 vectors, roughly 30 KB, so the leader
  encrypts four times what it receives. aiohttp also writes the header of a frame over 16 KB separately. The commit runs
  during the broadcast and takes 182 ms, against 92 ms when relays do the broadcast.
- **4,000 workers: copies of 30 MB.** Writing the record, TLS, encoding, decoding and hashing each take a similar or
  smaller share, and none dominates.

## Attempts

| Change | Result | Kept |
|---|---|---|
| Sharing one list of feature names among announcements | Hashing 1.6M separate strings was a fifth of the event loop's samples at 4,000 workers. The slowest gather, which includes it, went from 1,271 to 888 ms (one loaded run each). The median did not improve | yes |
| `sum_rows` in blocks of 128 rows | 12 to 9 ms for 4,000 rows | no: too little |
| `MALLOC_TRIM_THRESHOLD_`, `MALLOC_MMAP_MAX_=0` and one arena | Combine 450 to 235 ms at 4,000 workers on the loaded machine, where new pages are slow; it is 171 ms on the idle one without them | no: a replica would keep its peak memory for ever |

Not built: about half of a request is constant during a retrain (the basis, the column ranges, the model in service) or
repeats the first candidate. Sending that once would halve the broadcast, but changes the recorded format.

## Other commands

- `generate` took 9.1 s for 1,000 small shards, because Arrow releases the GIL for each column and 32 threads competed
  for it. For 400 shards: 32 threads 6.2 s, 4 threads 3.2 s, 1 thread 3.2 s, 32 threads with a lock around the wrapping
  3.0 s. The lock was kept, and 1,000 shards take 5.8 s.
- Compiling the kernels took 7.6 and 7.1 s in one process, and takes 5.5 and 5.2 s in two. More would not help, because
  the gradient kernel alone is half of the work.

## With allocations and progress reports

The benchmark now reports the time from one request to the next, less the workers' one second. On an idle 32-core Zen 3
the median was 386, 420 and 516 ms at 1,000 directly connected workers, and 1,211 ms at 4,000 behind four relays (one
retrain). The targets were 150 and 400 ms.

I expected the optimizer's repeated stacking and summing to dominate. It was 4% of the leader's samples; writing to the
TLS sockets was 19%. A round that sends a new reference to 1,000 workers takes 0.8 to 1.3 s longer than their computing,
and the last round 0.15 to 0.26 s. The terms are now stacked and summed once; that gain was not measured by itself.
Not tried: omitting the constant part of each request.
