# An S3 request that waited behind others failed its file (open)

**Found by** a model that reran the case of [a slow designated worker](../workers/hashing-worker-is-excluded-as-silent.md), whose store serves one of 20 files every 1.5 s, in any order.

**Symptom.** In 2 of 4 runs, one file failed with a timeout after 20 s although the others advanced. A partial model without its shard was published, and named that error.

**Cause.** A request's retries ended after 16 s, whatever the store did meanwhile. That assumed that a store serves concurrent requests independently.

**First failed attempt.** A `GET` or `HEAD` that had timed out was repeated for up to 2 minutes while other downloads from the bucket advanced. The case then passed in 8 of 8 runs.
But a model that wrote none of the code let only the data pages of some objects hang. That limit applied to each request of each worker in turn, and repeated reads of footers counted as progress, so the change was undone.

| Hung files | Another model reads the bucket | Retrain before | With the change |
|---|---|---|---|
| 3 of 100 | Yes | 98 s | 586 s |
| 1 of 20 | Yes | 59 and 66 s | 266 and 274 s |
| 6 of 100 | No | 105 s | 302 s |

Each figure is one run on a loaded machine. A replica's exit after SIGTERM also waited 44 s for a hung object, instead of 20.5 s.

**Second failed attempt.** For a store that takes 1.5 s for every request, also for abandoned ones, a prototype repeated requests with a timeout of 60 s.
It gave a partial model in 2 of 2 runs, and delayed that of a stopped store from 31 to 40 s.

**Test.** `tests/readers/test_queued_requests.py` is an expected failure.
