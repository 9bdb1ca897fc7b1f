# An independent check of the promises

## Problem

The fault suite was written with knowledge of the implementation, so it can share its blind spots. `acceptance/` was
written from the docs alone. The source was opened only after its first full run, to find causes.
`acceptance/README.md` lists each promise and its rule.

## Design

| Choice | Alternative | Reason |
|---|---|---|
| Scenarios only record; rules read the record afterwards | Assertions during the run | A record can be checked again, and altered to show that each rule can fail. `tests/test_acceptance.py` makes 28 alterations for the 21 general rules |
| The record holds each snapshot's seed and shape | Reading the Parquet files | The optimum and the coverage come from data that the product never touched |
| P5 by repeating a cold retrain under pauses and a failover, and by the last round's loss | Decoding round records | The record format is not public. The independent replay is in the fault suite |
| Each rule counts its comparisons | Pass or fail | It shows a rule that checked nothing |
| Each replica fault follows 3 to 20 new versions | A random delay | With a delay of 0.2 to 2 s, the 3-replica run was mostly recovering: 53 versions, against 230 |

## Findings

| Finding | How it showed | Cause | Wrong | Fix |
|---|---|---|---|---|
| Standard errors were up to 19% too large, with correct coefficients | `standard_errors_match`, in 1 of 17 models of that run | The last pooled round closed without a slow shard that the model still declared, so its Hessian was incomplete | System | That round waits for every declared shard, and the model needs a Hessian from exactly those |
| With 5 replicas, one dead, and four restarting with one old disk, the cluster waited for the dead one | `recovers`: no read for 6 minutes, and automatic recovery once it returned | The old disk belonged to a former member, so it counts as empty, and three usable disks cannot show that none of them is an old copy | Docs | They promised recovery with one old disk, and now state the wait. Proceeding would be right if that were the only old disk, but could lose versions if there were a second. The check requires recovery with four intact disks, and the wait with an empty one |
| After an outage, a past due time fired | `schedule_fires_once`: after a 4 s pause of the majority, a due time was submitted 6.1 s late and superseded 0.1 s later | The scheduler chose the due time, then waited for the queue's lock throughout the outage | System | It checks the due time again after the last wait |
| An override was forgotten after 100 retrains. The retrain read as `rejected`, and a repeated override put its old model back in service | Seen in the source while tracing the alias finding; the `api` scenario now covers it | An expired record is rebuilt from its last round, which knows nothing of a later override | System | The index records each version's first republication |
| A shard with a missing column made its worker log a shape error, which it also reported in place of the column's name | `nodes_keep_running`: a traceback. The model was right | Requests go to all workers, also to one whose announcement was refused | System | A worker does not evaluate a request of another dimension |
| Error tracebacks from uvloop (a TLS write after the peer was killed) and aiohttp (a handler ends as the shutdown timeout expires) | `nodes_keep_running`: three occurrences in one run | Races inside the libraries, with no effect on any answer | System, as noise | The log handler drops exactly these two |
| An alias returned 404 after 100 retrains | `outcomes_final` | An alias is a finished record, and expires like one | Docs | They now say so. Nothing is lost, and the check now requires that repeating the request gives the final id and version |

Each fix to the system has a regression test. No run showed a lost or changed version, a decreasing read, a short round,
or a converged model away from the optimum, except where the run itself was invalid (see below).

## Errors in the check

| Report | Cause | Replacement |
|---|---|---|
| `curvature = "determinantal"` did not converge in 50 rounds on shards with log-determinants 26 apart | The docs say that it need not, and the retrain failed with that reason | Its first 12 steps are compared across arrival orders. `pooled` and, in addition, `auto` must converge |
| Repeated retrains took 6 and 5 rounds | The rule counted a revert's copy as a round | It counts rounds only |
| A due time was submitted 11 s late | Its snapshot was late. `submitted_at` is when the files were found, and the log showed a firing on time | The upper bound applies to snapshots that were complete when due |
| Two due times did not fire, with no fault injected | At a load average of 220 on 32 cores, the store stalled for 3 to 5 s of a 4 s interval, which is an outage | A due time may also be skipped if a recorded read stalled for over half of its interval. This is looser than the first rule, which took the absence of injected faults for availability |
| The gate rejected a queued retrain with `l2 = 1e-3` | Its log-loss was 3.8% worse, so the gate was right | The scenario uses `l2 = 2e-6` |
| An older snapshot was accepted | The documented rule had changed: only a request with the newer snapshot's settings is refused | The scenario sends those settings |

`absent_shards_not_counted` first assumed that a request follows the previous commit. It can overlap that commit, so the
rule now starts from the commit before. That was corrected before it reported anything.

The excuse for a stalled read was later removed. It let a run pass in which the scheduler itself might have stalled. An
"inconclusive" result was the alternative, but needs a third exit status and still the load threshold; a failure needs neither.

## Invalid runs

- Three paused workers in two clusters died in the same second, without a log line. First guess: a kernel cache file
  replaced under a running process. In fact the shell that had started the check in the background exited at that
  moment, and the stopped processes got SIGHUP. A stopped `sleep` dies the same way.
- One run used a checkout that was being edited, and the disk filled up during it. Restarted nodes ran newer code, in which
  manifest entries had one more field. That changed retrain ids and digests: the audit failed, and a resumed retrain stayed
  `delayed` on "a blob that no replica has". Later runs use an export of one commit. The lesson for releases is that any
  change to the encoding of `RetrainSpec` is a change of the stored format, even a field with a default.

## Last run

`python -m acceptance --seeds 4 --jobs 9`, on commit 67120df plus the fix for the standard errors, took about 3 minutes
on 32 shared cores. Seed 4 had not been used before.

| Scenarios | Exchanges | Node faults | Retrains | Versions | Rules | Comparisons | Violations |
|---|---|---|---|---|---|---|---|
| 9 | 63,496 | 315 | 326 | 1,407 | 44 | 93,408 | 0 |

One earlier violation has no fix. With seed 2, at a load average of about 175, each commit took up to 1.5 s, and one due
time of the 4 s schedule was skipped because the next one passed first. No read stalled for half of that interval, so
`schedule_fires_once` reported it. The rule was not loosened again: the `schedule` scenario needs a machine on which a
store operation takes well under a second.

## After the last fix

At commit 87c81ce, with the restored fault lengths and a new seed, `python -m acceptance --seeds 5 --jobs 9` recorded
63,393 exchanges, 295 faults, 343 retrains and 1,500 versions, with no violation. The fault suite's seed 4 on the same
commit injected 992 faults, with none.
