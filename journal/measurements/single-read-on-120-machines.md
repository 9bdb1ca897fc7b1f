# One read of 2 billion rows on 120 machines

## The question
Does the sampled check pass after one read of 2 billion rows x 400, and is the retrain then within the reading time plus 60 s?

One machine cannot answer that. The check's slack depends on the sampled rows for each feature, over all workers: about 800,000 at full
size, which takes 600 GB of memory, against at most 2,000 in the runs with 400 features on one machine, which needed four reads.
The pilot's pause, the memory of an 8 GB machine and the leverages' share of two slow cores are also unknown. Fewer machines would lower
the rows for each feature in proportion. 100 machines cannot hold an hour (26.2 GB each), so the smallest cluster has 120 workers.

## The run

120 workers with 2 cores and 8 GB, and 3 machines with a replica and a relay each, in 3 sites 80 ms apart. Each worker had one copy of 128
Parquet files on its own disk, limited to 100 MB/s. An hour has 2,000,010,240 rows x 400, or 2,621 GB. The scripts are in
`benchmarks/deployment`, with `--series main,rows=16666752,files=128,copies=1`. Each case ran once. The gaps come from an independent pass
over every row.

| | Cold | Warm |
|---|---|---|
| Published after (target) | 448.1 s (600) | 278.3 s (reading + 60 = 278.4) |
| Reads from the disks, renewal included | 1.81 | 1.002 |
| Splits allocated after | 122.7 s | 3.8 s |
| Round 1, with the pilot | 311.4 s | 257.9 s |
| Round 2, determinantal, on the summaries | 4.6 s | 5.0 s |
| Round 3, the sampled check | 9.0 s | 11.8 s |
| Peak memory of a worker | 6,454 MiB | 6,282 MiB |
| Gap | 6.3e-12 | 6.3e-12 |

The first check passed both times. The warm time equals its target within the noise, so a second run could miss it.

The cold hour's manifest had no hashes, by a mistake in the script, so the workers hashed their files before and during the load.
Round 1 was reopened 48 times meanwhile. The script was fixed for the warm hour (`ca8bdbe3`); the cold one was not repeated. Both runs precede the
[label-balanced samples](../decisions/gate-on-summaries.md), which give up to a seventh fewer rows to leverage.

## The roofline

| Resource of one worker | Needed | Time |
|---|---|---|
| Disk | 21.84 GB | 218.4 s |
| Two cores | 143 CPU seconds in the median, and at most 209 | 72 to 105 s |
| Network | 100 MB up and 37 MB down, in the whole cluster | negligible |

The warm retrain took 1.27 times the roofline. Of the 60 s above it:

| Part | Seconds |
|---|---|
| Submission and allocation | 4 |
| The median worker's load, which took 239 s | 21 |
| Waiting for the slowest worker, whose files no other one has | 19 |
| Two rounds on the summaries; the median worker computes for 8 s of them | 17 |

The second part was not traced. The disks are idle during the pilot, so reading ahead into the page cache meanwhile is the first thing to try.
