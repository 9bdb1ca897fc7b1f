# One state machine for requests, schedules and publications

## The problem

Release 0.4.0 had 19 open bugs that lost a confirmed action or put the wrong data in service, after four rounds of fixes. The causes were
in the design. A retrain's id hashed file times, so a retry could look new. Snapshots had no total order. A revert was reconstructed by
scanning the version log. Nine modules wrote a state that was split between etcd, checkpoints that expire, and a lossy copy in the archive.
[retrain-queue.md](retrain-queue.md) had rejected a lower bound on snapshots because it needs a total order. This reverses that decision.

## The design

`control.transitions.apply_command` is the only writer, and `control.planning.plan_commands` decides what happens next. Both are pure. The
state is immutable, so a refused command leaves no trace, and a commit finds the changed documents by identity.
[docs/design.md](../../docs/design.md#the-control-plane) lists the invariants.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| What ends an `allow_older`? | The decision removes it from every earlier request, and fails those that need it | A generation number on each request and attempt, checked at publication. Doomed retrains would stay queued, and train before they fail. The revisions that clients send already order requests and decisions |
| What orders snapshots? | A time with a scale: Unix seconds, or one counter's pattern | One integer. `hour-7` would be older than any date, and `part-9` newer than `hour-7` |
| Names without an order | They need `allow_older` to replace another snapshot | The order of first submission. A late first request for `07-01-2027` would replace `08-01-2027` |
| Where are times, rates and verdicts? | One record for each model and snapshot name | A data set shared by the models. Verdicts and rates depend on the label, and two models can follow two series |
| Is a repetition a correction? | It is if the digest of the window's files differs from that of the last converged attempt. Admission never depends on the answer | Numbered snapshot revisions. Copying identical files would make a new revision, so they cannot be trusted for admission either |
| An attempt that finds its predecessor's files | It is discarded, and the earlier outcome stands | Training again. Each repetition of a request whose window skips a damaged snapshot would publish a version |
| Corrected files after a revert | They need `--allow-older` | Admitting them, as 0.4.0 did. A pipeline's retry rewrites identical bytes, and nothing tells it from a repair |
| Writes from before a restore | The revision jumps to the time in milliseconds, and lower ones are refused | Continuing from the backup's revision. A write with a later revision of the old cluster would become valid once the new one had caught up |
| Where are rounds recorded? | In the retrain's document, which omits the request | With the request, which can have 1 MB that each round would upload again |
| `follow_up_id` | Kept, and equal to `id` | Removing it. Programs that wait for the follow-up by that field keep working |

An attempt starts while the commit that starts it is in flight, as before. Only commits without a version are visible early: an attempt
that a revert restarts must read the new model in service from the log.

## The search

`tests/control/search.py` enumerates the sequences of eight scenarios. Each has 5 to 9 actions, and at every step any write that was ever sent can arrive
again. A failover through the stored documents follows each change. The invariants are checked against the test's own history of when each write was sent, and never
against the state's revisions. `test_invariants.py` replaces one expression in each of 19 rules, and requires that the search reports the matching invariant.

In the test suite it visits 157,038 sequences of up to 4 or 5 steps after each scenario's prefix. One step deeper, it visited 1,302,247 without a violation.

The search's first two reports were errors of its own model: it let a follow-up publish without the listing that precedes every publication, and it
did not expect a due time to fire again after a pause had ended its retrain.

## What went wrong

- `sweep` detected changed files by repeating its first request and comparing ids. With stable ids that check could never fail, and comparing
  versions instead failed every local sweep, whose repetition publishes again. A retrain's status now has `files_digest`, and the repetition is gone.
- Porting the old tests found 21 more defects; see [control-test-successors.md](../bugs/tests/control-test-successors.md) and [schedule-test-successors.md](../bugs/tests/schedule-test-successors.md).
  The search had missed them because its scenarios have one model, one series of counters and no windows.
- A black-box test found five more, all in features outside the search. Deleting a model released its label, which the other models then learned from, and
  ended the pause of its configured schedule. A declared time took the scale of the model in service, so a timestamp counted as hour 1,577,836,800: that was an
  inference again. Only scheduled attempts waited for a recurring name's new files, so a retry could undo a revert. And a running attempt whose files
  returned to those of the earlier time neither restarted nor waited, which made the leader spin.
- Its worst find was a regression. A request for a running retrain was merged into it, on the assumption that the attempt notices changed files by itself. It
  lists them only after a round with new rows, so a later correction was acknowledged and never trained. A merged request now replaces the attempt if its digest differs,
  and in any case makes the last round list the files again.
- The first fix for recurring names made any request wait for files that differ from the last listed ones, also after a failure. Only scheduled or published files count now.

- After a one-off `backfill`, the series must continue without a permission. Allowing that after any other name let a late job of an abandoned series replace
  its successor. A name with a time of its own now begins a new series, unless it only adds a suffix to a counter.

## Size

The aim was half of the 4,716 lines that were replaced, and it is missed. `nodes/coordinator` fell from 7,897 lines to about 4,550, but `control` has about 2,350,
the importer 800 and the snapshot patterns 400, so the total is unchanged. The documented rules for delayed writes, sampling rates and yielding were all kept, and
patterns, deletion and shard registrations are new. What fell is the number of modules that write the state, from nine to one.
