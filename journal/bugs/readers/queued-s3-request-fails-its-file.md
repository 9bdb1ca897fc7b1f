# An S3 request that waited behind others failed its file (partly open)

**Found by** a model that reran the case of [a slow designated worker](../workers/hashing-worker-is-excluded-as-silent.md), whose store serves one of 20 files every 1.5 s, in any order.

**Symptom.** In 2 of 4 runs, one file failed with a timeout after 20 s although the others advanced. A partial model without its shard was published, and named that error.

**Cause.** A request's retries ended after 16 s, whatever the store did meanwhile. That assumed that a store serves concurrent requests independently.

**Fix.** A `GET` or `HEAD` whose retries end in a timeout is repeated if a download from the same bucket has advanced in the last 10 s, until the request itself has made no progress for 2 minutes.
A download resumes at its position, if its object has an ETag. Listings and `HEAD` requests do not count as progress, so a store that answers only those fails as soon as before.

**Result.** The same case passed in 8 of 8 runs. One run of each variant, on real processes:

| Store | Before | After |
|---|---|---|
| Serves one file last | Partial model after 31 s | Complete model after 32 s |
| Never serves one file | Partial model after 32 s | Partial model after 51 s |
| Stops serving after 5 files | Partial model after 31 s | Partial model after 31 s |

**Tests.** `tests/readers/test_queued_requests.py`, with a simulated clock. Its last test is an expected failure.

**Cost.** While other downloads advance, a hung object fails after up to about 140 s instead of 20 s, and keeps its thread and its buffer for that time.

**Open.** A store that takes 1.5 s for every request, in the order of arrival and also for abandoned ones, still gave a partial model after 36 s. The inferred cause is that its queue exceeds
the timeout of 5 s, so that every response is late and nothing advances. A prototype repeated such requests with a timeout of 60 s, if any download had advanced since shortly before their start.
It gave a partial model in 2 of 2 runs, after 45 s, and delayed the one of a stopped store from 31 to 40 s. It was not kept. Listings, GCS and Azure have unchanged timeouts.
