# Throttling, deadlines and credentials

## Problem

Under a limit of 7 requests a second, `train` on 160 files sent 5,139 requests where 373 sufficed, and failed. Each request backed off alone,
so the retries took the rate from each other. obstore's seven retries lasted 2 s in the median, not the documented 16 s, which failed `predict`.
A token was discarded after 5 minutes and after any denial, before its successor had arrived.

## The request rate

obstore has no hook between its attempts, so its retries are off, and every attempt passes one token bucket for each bucket and process.

| Rule | Judgement |
|---|---|
| A limit on concurrency | One request in flight is 33 a second at 30 ms, five times a worker's share. Not built |
| botocore's adaptive mode | Every refusal of a burst multiplies the rate by 0.7, down to 0.5 a second, and it returns by time and not by answers. Read, not run |
| Steps proportional to the rate, in both directions | Simulated in 24 settings. Nothing pulls the workers towards equal shares, so the unlucky ones finish last: 1.1 to 2.2 times the limit's time for 100 workers at 700 a second |
| **Add a constant that grows with consecutive answers; subtract half the rate's square root** | Simulated: about 1.1 to 1.3 with 13 to 18% refused. Faster workers fall further, which equalizes them |

The constants come from a random search over eleven scenarios. Two weaknesses remain in the simulation: at a share of one request a second about
25% are refused, and a store whose bucket holds only 0.1 s takes 1.4 times as long. A new process starts at 25 a second, which delays its first
256 requests by about 0.5 s. Starting at 40 overloaded the mock store, whose answers then took 3 s.

## The scheduler multiplied the requests

The rate alone was not enough. Real workers, a mock store with a limit of 4 requests a second for each worker, and files of 4 kB.
The time is that of the downloads, over one request for each file at the limit. Changes are cumulative, and other jobs kept the load average near 110.
[`experiments/shared_rate_limit.py`](../../experiments/shared_rate_limit.py) is a later port of the script that measured them, with a mock of its own. Its arguments for the last column are `100 400 12000`.

| Change | 12 workers, 960 files | 100 workers, 12,000 files |
|---|---|---|
| The adaptive rate | 3.9; 18% refused | 7.2; 17% |
| Each file's read counts as progress | 3.1; 19% | |
| No speculative task for a throttled worker, and it is never hung | 1.8; 17% | |
| No handover from it either | 1.07; 14% | 1.6, 1.6, 2.6; 17 to 24% |
| One probe for checksum files in each directory; a slower start; "throttled" means two refusals in 16 s | | 1.27, 1.35, 1.8; 15 to 20% |
| An aborted load cancels its waiting requests | | **1.16, 1.26, 1.28; 12 to 19%** |

A packed split showed no progress until its last file had arrived, so the leader took it for hung and replaced it by its files, each with a
lookup of its own. A worker that is slow because of a shared limit also gains nothing from help. Splits are still handed over in the first
seconds, before any refusal. Each such load had already queued all its requests, which was the last 15 to 65% of waste.

## Deadlines

A throttling store is working, and any other process would get the same response, so throttled requests last 60 s and others 16 s. Answers
to other requests extend the deadline after throttling and timeouts, but not after a 500, which may belong to one object. A timeout doubles with
each attempt. It is then kept for 5 minutes, because a retrain lists a snapshot seven times, and each listing would waste the first 5 s again.
GCS and Azure keep Arrow's own retries, which cannot be interposed.

## Credentials

botocore's refreshing credentials raise an error from 10 minutes before their expiry, although they are valid. So a small cache keeps the
last key and its stated expiry, and obstore gets a client for each key. A refusal that blames the key starts a lookup at once, and the request is
repeated if the key has changed. Other denials start one at most every 30 s, since keys with limited permissions cause them all the time.

The response to HEAD has no body. One listing of the key after a denied HEAD settles three cases at once: stores that deny absent keys, expired
tokens, and skewed clocks.
