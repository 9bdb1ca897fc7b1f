# Delayed and partial retrains

Partly superseded: in [the control state machine](control-state-machine.md), a follow-up is an attempt under its retrain's id.

The options were compared by reasoning, and the chosen ones are tested on the queue and on running clusters.

## A delayed retrain blocked the others

A retrain yielded only to one of its own priority, so a delayed retrain of `default` blocked every other model until it
ended. A yield also discarded the rounds, which is why its 15 s doubled with each attempt, up to 16 minutes: every model
behind a delayed candidate waited twice as long as the one before.

| Option | Assessment |
|---|---|
| Run several retrains at once | The best utilization, but they would share each worker's memory and the hub's single assignment |
| Move the delayed retrain to the end of the queue | `default` would wait for a sweep of 32 candidates after its data returned |
| Ask, without running it, whether its data is back | A second implementation of every cause of a delay |
| Yield after a constant 15 s, keep the rounds, and run `default` again after each other retrain | Chosen. A sweep behind a delayed `default` pays 15 s for each candidate |

Three consequences needed a rule:

- A long retrain of another model would hold up `default`. It is preempted 15 s after its first saved round. Counting from
  its start would never let a slow load finish.
- A yield resets the timeout after which silent data is left out. Two retrains that wait for the same frozen worker would
  alternate every 15 s and never reach those 120 s. So `default` waits 135 s before it yields to a retrain that has itself
  yielded. Other models have no such protection, and are bounded by the deadline.
- The alerts and the list of problems looked only at the active retrain, so a yield would have cleared them. They now include
  the next one.

The version log holds one checkpoint for a model's publishing retrains and one for its candidates, and the audit checks that
a round resumed from it. A candidate therefore still restarts if another candidate of its model saves a round.

## Completing a partial model

| Option | Assessment |
|---|---|
| A new attempt under the same id | `published` would become `pending`, and `failed` if the attempt failed, with its model still in service |
| A new id, with the old one as an alias | The same regression, seen through the alias |
| A new id from a counter in the spec | Chosen. The original's record only gains `follow_up_id` |

That field is written in the transaction that queues the follow-up, which makes it happen at most once under any failover.
Any publication for the model fails a queued automatic follow-up in its own transaction, so there is no check to race with.

Two faults were found in review. Through the ordinary admission, a follow-up of `monday` would supersede a retrain that waits
for `tuesday`, because such names are ordered by submission; an automatic one now supersedes nothing. And a repeated request
first resolved to the newest follow-up even if that had failed. A failed retrain may always run again, so the schedule
could have undone the revert that failed it.

## Advice to submit again

The advice was `detnewton retrain SNAPSHOT`, which once published a model with its excluded columns. A `--retry ID` option
would reproduce any request, but hides what it runs. The command now spells out the options that the request gave. Spelling
out every difference from the configuration would undo an operator's repair of the configuration. A request that no command
can express, such as one with a manifest, gets no command. A model keeps at most two inputs for this and for follow-ups.

## History

The last 100 records were kept, so a sweep of 100 candidates erased the hourly history. Keeping 100 for each model would put
up to 20,000 ids in the control record, which most transactions rewrite. The total stays 100, and the model or set of
candidates with the most records loses its oldest.
