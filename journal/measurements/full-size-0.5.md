# Release 0.5.0 on separate machines

## Questions

Written before any machine was started.

1. Does a replica still fsync everything that it confirms? Power loss was last tried on 0.1.0, and the archive, the records and the
   election have changed since. A killed process leaves its page cache behind, so one machine cannot answer this. Three replicas and a
   few workers can.
2. Do 800 machines retrain 2 billion rows x 400 in 8 s warm, and in 15 s with slow and dead machines, delayed replies and a frozen
   leader? [The last run](eight-hundred-machines.md) took 8.9 s and 17.4 to 18.9 s, three releases ago. Its bottleneck, the feedback between
   a slow leader and the workers' queues, appeared neither in the simulation nor on 200 machines. The rows take 3.2 TB of memory.

## 800 machines were not available

The request for 821 machines was refused: the provider's limit was 500 at the time. So question 2 is put to 432 machines with 4 vCPUs, each
with two workers on two of its cores. That keeps the rows, the worker's size and the leader's load. A disk holds two copies of two hours only
if a worker has at most 2.33M rows, so there are 864 workers instead of 800.

## 2 billion rows on 864 workers

Commit `e80c144e`, seed 13, one run of `benchmarks/deployment` with `--series main,rows=2315000,generated_hours=2`. Each worker had two
pinned vCPUs, 6,027 MiB, and 25 files of 92,600 x 400 regional rows, with the second copies of 25 more. No file had both copies on one machine.
5 replicas had 4 vCPUs, and 16 relays had 2. The 4 sites were 80 to 200 ms apart. The manifests had every file's hashes, and the other
settings were the defaults. Traffic was tunnelled on the machines' own cores. Processors differed by up to a factor of 2, and some lacked AVX-512.

The faults were: 2% of the parts delayed by 60 s, 9 workers killed for 18 s, 9 with 5 to 6% of their CPU, and the leader frozen for 9 s in round 2.
A gap uses the float64 gradient of all 2,000,160,000 rows, and the Hessian of 18.5 million rows from all four sites.

| Retrain | Target | Seconds | Rounds | Largest gap | `74d3306`, afterwards on the same machines |
|---|---|---|---|---|---|
| Cold | | 37.0 | 7, of which 5 pooled | 4e-15 | 29.7, on memory that had been used |
| Warm | 8 | 16.6, 15.6, 17.3, 17.0, 17.0 | 3 | 9e-11 | 11.3, 11.4, 10.9 |
| Warm, last, under another replica and a sampling profiler | 8 | 14.1 | 3 | 8e-11 | |
| With faults | 15 | 29.4, 32.3, 31.9, 33.5, 34.5 | 3, 3, 4, 4, 4 | 1.0e-10 | not run |

**Both targets are missed by a factor of two.** Every model has coverage 1, because the killed workers returned before the last round.
`audit` replayed all 54 versions on each replica. The old commit ran on the same files, did not alternate with the new one, and its gaps were
not checked. It took 8.9 s on 800 machines, so these machines explain about 2 s, and the code about 5 s.

**A projection** for 800 machines with one worker each is 14 to 17 s warm, and 29 to 35 s with faults: a worker has 8% more rows, and the
leader 7% fewer workers and files.

### Where the time goes

Seconds from the POST, for the median worker. The last column has the old commit's figures, from the leader's side only.

| | Warm | With faults | `74d3306`, warm |
|---|---|---|---|
| It starts to preload | 0.9 to 1.1 | 1.1 to 1.4 | |
| It has its allocation and the request of round 1 | 4.7 to 5.2; 3.6 in the last hour | 5.6 to 7.3 | |
| It has the request of round 2 | 10.3 to 11.3 | 13.6 to 16.5 | |
| The leader is frozen | | 14.5 to 18.9 | |
| It has the request of round 3 | 13.1 to 14.7 | 26.0 to 27.8 | |
| Duration of round 1 | 6.8 to 7.9 | 9.2 to 11.2 | 5.4 to 6.0 |
| Duration of rounds 2 and 3 | 2.4 to 3.2, and 1.3 to 1.6 | | 2.0 to 2.5, and 1.0 to 1.3 |

- **The plan takes 4 s, against 1.2 s on 800 machines before.** Workers preload only 30% of their share meanwhile. The leader held the GIL
  for 9.3 s around the last hour. Of that, verdicts on copies took 1.2 s, parts 0.9 s, the plan and allocations 1.3 s, and the manifest of
  17 MB 0.4 s. No function dominates, and each file's verdict is a Python object. Verdicts as arrays, or a plan in each relay, would be the next step;
  preloading more would hide part of it. None of these was tried.
- **A failover costs 8 to 12 s, against 4 s before.** The successor is elected after 1.6 s, and then repeats that
  planning and the round. In three hours it also repeated the gradient round, because "the files have changed": the killed workers had returned with 1 to 10
  files that round 1 lacked.
- **The slowest worker takes twice the median's time in every round,** as before.

### The check overloaded the replicas

All 864 `gradients` programs listed the versions and read 12 models at once. Each listing read every entry, of up to 80 KB, by itself. Most
programs gave up after 90 s, and the leader was evicted from etcd for not answering. It rejoined 9 s later, and nothing was lost.
The check was repeated with the models that the client had read after each retrain.

Concurrent requests for one page of versions now share its reads. On three cores of one machine, 864 simultaneous listings of 72 versions took
36.9 and 47.6 s before, and 1.8 and 2.1 s afterwards. That was not repeated on separate machines, and requests for different pages share nothing.

## Eight workers

Three replicas, two relays and 8 workers with 2 vCPUs and 2.5M x 400 rows, on 13 machines 80 to 200 ms apart. All checked gaps were below 4e-10.

| Commit and manifest | Warm, seconds | One worker dead, one slow, delayed parts, the leader frozen |
|---|---|---|
| `a45a0cfb`, row counts only | 13.9, 16.5, 15.0, 13.2 | 71.7, 85.5 |
| `3f9fe340`, the same by mistake | 31.1 on new workers, 16.1, 16.0, 19.5, 16.0 | 89.6, 60.8 |
| `bcca6afb`, with hashes | 16.9 on new workers, 12.1, 11.1, 11.4, 12.7 | 55.8, 31.2 |
| `74d3306`, which verifies no byte; not checked | 9.4, 11.2, 11.1, 9.2 | |
| `1427cf27`, with hashes; not checked | 18.6 on new workers, 12.5, 14.2, 11.3, 11.9 | |

- **The wrong guess** was that the workers had become twice as slow, since 24 machines once took 5.8 s. The old commit shows that the code adds only
  about 2 s. The rest is these machines, and the larger Hessian sample of fewer than 20 workers.
- **Without hashes, the plan waits until every worker has hashed both its copies:** 5 to 10 s, and 47 to 69 s with one slow worker. The benchmark's
  manifests now get their hashes through `hashes.py`. Its first version accepted another series' hashes, which caused the second row.
- **One full worker started a pilot for the whole pool,** which took the two faulty hours with hashes onto summaries. There, two of a site's
  four workers were lost or slow, so the others really had too much. Among 864 workers, one fast machine with a few extra files would have done the
  same. Now the leader opens round 1 again without a pilot if the pool has room and no worker gets over 1.25 times its measured capacity.
  A worker that has not finished a split has only a default ratio, which understated the load by half in the test, so it always gets the pilot.
  No hour on 864 workers reached this case: the fullest read 4.2 GB.

## Power losses

Commit `bcca6afb`, on those 13 machines, while two models retrained 800,000 x 400 rows continuously. A power loss discards the writes that were not
fsynced: a control file of 100,000 unsynced bytes was empty afterwards on each replica.

| Power loss | Seconds from the restart to the next new version |
|---|---|
| Each replica in turn | No interval without a new version exceeded 9.1 s |
| Two of three, twice | 14.2, 13.4 |
| All three, four times; before the third, each was killed on confirming a version | 11.8, 12.2, 11.6, 11.0; [0.1.0](deployment-faults.md) took 6.1 to 9.5 |

| Check | Result |
|---|---|
| Retrains that ended meanwhile | 47, all published |
| 1,310 reads of 103 versions, from all replicas | None stale or changed, and every replica still serves each |
| The 263 rounds and 68 models that the submitting clients had been sent, earlier hours included | Identical on every replica |
| `audit` on each replica's disk | Passed, with 287 rounds replayed |

## Not run

The 100 machines with id columns: `benchmarks.id_cluster` runs only on one machine, and `benchmarks/deployment` neither generates nor checks ids.
The 24-hour window was not measured again.

## After the run

`python -m benchmarks.leader_scale --layout file-shards --hashes --files 21600 --workers 864 --file-megabytes 148` reproduces the plan's cost on one machine.
These changes were not run on separate machines. The gains are from profiles of three retrains, in seconds of the leader's CPU time.

| Change | Before | After |
|---|---|---|
| A shard whose copies all have the manifest's sizes skips the general verification | 0.94 | 0.43 |
| A new plan is not compared with the verifications that it was built from | 0.16 | 0 |
| The keys of dealt splits are computed together | 0.17 | under 0.08 |
| The digest of an unlisted split is computed once, not for each allocation | 0.38 | not profiled |
| A report revisits only the shards that it names | Light workers send none; real ones name their schema's file | |
| A possessive pattern for the manifest's block lists | 0.19 | No visible gain; reverted |

Alternately, on a machine whose load rose from 13 to 73, the POST to the first request took 2.68, 3.15 and 3.70 s before, and 2.83, 2.39 and 3.30 s after.
That is about 0.4 s of the 5 s that were lost, and within the noise. What remains is spread over the manifest (0.5 s), the table (0.3 s) and the first deal (0.3 s).
