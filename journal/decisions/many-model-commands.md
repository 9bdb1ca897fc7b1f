# Priority, pauses and deletion with 100 models

## One priority

The queue used a number that was stored in each request: 1 for `default`, 0 for the rest. The workers used the configured one. Copying the
configured value into the request would have kept an old priority after a change, so the stored field is gone.

I expected the queue's limit of 32 to refuse a burst for 100 models. It is per model. The refusal came from the limit of 100 models, which
counted `default`. The queue's limit mattered only for 100 candidates of one model. Requests are separate documents, so no size limit was near.

The queue then ordered nothing, because 128 retrains may run. They waited at the leader's write lock, which was first in, first out: each round
of each model followed 99 other commits. The test was 100 simultaneous first retrains of 4,000 x 5 rows, on 3 replicas and 2 workers that shared
three cores. The machine's load differed, so only the ratios within a row are comparable.

| Write lock | Load average | All accepted, s | All published, s | Median retrain, s | Highest priority, s |
|---|---|---|---|---|---|
| First in, first out | 130 | 8.8 | over 102 | 89 | 92 |
| By priority | 130 | 17 | 90 | 75 | 1.3 |
| The same, for the next hour | 130 | 35 | 123 | 82 | 1.3 |
| By priority | 96 | 5.7 | 44 | 37 | 0.6 |
| Requests before the rounds of their priority, two runs | 55 | 4.3, 4.4 | 39, 38 | 33, 32 | 0.41, 0.44 |

Strict priority was not built: two clients that write continuously would starve every round. Grants alternate with the oldest waiter instead.

The leader's 32 CPU seconds, for about 600 rounds, are the limit. Its profile is flat: 8% builds commits, 6% reads entries, 6% plans. A quadratic
search in the planner took 4% and is fixed, also in the last row. One commit for the rounds of several models is the next thing to try.

With 100 models, their last retrains filled the 100 retained records. Each candidate of a burst expired when the next one finished, and its
status came from the version log, with an age of 0. A named model's last retrain no longer counts towards that limit.

## A pause is its own fact

`PUT /v1/schedule` with `{"enabled": false}` replaces every setting. A first draft had the command read the settings, change `enabled` and
write them back. That froze the configured settings as an override, and raced with other writers. `SetSchedulePause` stores a flag beside the
settings. Only a resumption clears it, so a tool that reapplies the settings does not end a pause during an incident. A resumption also
ends the older kind of pause, because an operator does not know which kind is in effect.

The exhaustive search has a scenario for it. Its first failure was in the oracle, which took every accepted `SetSchedule` for the end of any pause.

## Deletion

A deletion raised the cluster's minimum revision, and so refused the concurrent writes of every model. It now records a revision for its own
model. Beyond 1,000 of those, the oldest becomes the cluster's minimum, so the state is bounded and no delayed write is accepted.

A deleted model's retrain stays `published`, which is its history. `replaced_by` is 0, so that clients which test it for null stay correct.
Bare `model list` still lists the versions of `default`, because scripts parse it.
