# The third independent check

A model that wrote none of the code read the manual and the newest changes, and built for each promise the sequence that should
break it. Deployments came from `init`, with real processes and TLS, and were driven over HTTP. Each published model was compared
with a float64 Newton solution on the root's files that it declares, and each history was audited. The data had 12 features and
at most about 2 million rows. The check began at `c9fcb87`.

Two tools made most of the findings reproducible. A write lease (`F_SETLEASE`) on a file blocks every other process that opens
it, like a stalled disk. And workers ran without `CAP_DAC_OVERRIDE`, so that a file could be unreadable for a while.

## Promises

| Promise | How it was checked |
|---|---|
| P1 and P5: a round counts only its own contributions, once, and its step can be recomputed | The fault suite's recorded traffic; `audit` after every sequence |
| P2: saved versions are never lost or changed | Every version that a reader got was read again at the end, also across upgrades |
| P3: 90% of the rows report | `coverage` and `row_count` against the files |
| P4: versions never decrease | One recording reader for each replica, on two models |
| `converged` means a gap of at most 1e-8 on the declared rows, in windows and named models too | The solver |
| No stale copy is trained on if there is something to compare it with | The same; findings 1 to 4 |
| Every retrain ends once the faults do, and nothing is given up for good | A limit of 70 s, or 150 s on S3; findings 5 and 6 |
| Data is invalid only if every copy is | Finding 7 |
| After a repair, submitting the snapshot again works | Finding 8 |
| The status says what a retrain waits for | Finding 9 |
| SIGTERM stops a local cluster | Finding 10 |
| Equal requests name one retrain; the gate, the schedule, recovery and backups follow the manual | The acceptance check |
| What earlier releases stored still opens | Upgrades from `69775b1` and `bd2dd1e` |

## Findings

All are fixed. 1 to 6 and 8 were predicted from the code or the manual. Random faults found only 7.

| | Sequence | Result | Fix |
|---|---|---|---|
| 1 | A pool's sole copy is stale, and another file delays that worker's fingerprints for over 10 s | Published, gap 4.1e-5 | The leader's copy counts as something to compare with, so the round waits |
| 2 | A stale copy is unreadable when it is fingerprinted, and readable when its load is repeated | Published, gap 1.7e-4 | An empty fingerprint counts as outstanding |
| 3 | A stale copy is loaded, and repaired before it is fingerprinted. There is a manifest | Published, gap 1.3e-4 | As 2, and the splits are planned again if such a copy is replaced or deleted |
| 4 | The root is corrected with the same sizes, and submitted before either holder has the new file | Published, gap 3.7e-2 | Shards that the leader has seen change are compared with its copy |
| 5 | A needed worker's fingerprints arrive after the straggler timeout | Still delayed 25 s later, and nothing would have ended that | The report makes the worker usable again |
| 6 | One file stalls during two assignments | That worker sent no fingerprints for the next snapshot either | Fingerprints hold no decoding permit. Local loads never took one |
| 7 | One copy is zero-filled, the other holder is dead or slow, and the leader changes | Failed as invalid data, in both of two random runs | The comparison of copies precedes the failure |
| 8 | A retrain fails, the workers' disks are repaired, and it is submitted again under its id | Failed again in 3 of 3 resubmissions, from the previous attempt's listing | A listing is reused only within one attempt |
| 9 | A round waits for fingerprints | The reason was "waiting for the workers' inventories" | It names the workers |
| 10 | SIGTERM reaches `cluster up` while the last HTTP response is finalized | It kept running, and ignored further SIGTERMs | Responses are closed explicitly |

10 appeared as one test's teardown timeout. The finalizer of `io.IOBase` discards exceptions silently, `KeyboardInterrupt` included.
With signals at random times, a polling client lost 12 of 1,500, and none of 6,000 after the fix.

For 4, comparing every copy that is older than the leader's file needs no memory in the leader. But a root that is uploaded
from the workers would then be read whole in every retrain, so we did not build that.

## Checkers

- **Fencing.** The rule had ignored every request for round 1 after a partial model's last request. An assignment now has its
  attempt, which is 0 for a probe, so the rule exempts only the probes of partial models.
- **Idempotency.** The acceptance check reported two violations that were follow-ups of partial models, as documented. It now
  accepts a new id only if it is the `follow_up_id` of a model with missing shards. Both records pass, and a record with that
  model's `missing_shards` removed does not.
- **Allocations.** In one long run, two rounds after a failover seemed to count a split that its worker had not been allocated.
  The round before had counted the same splits without complaint, and the model was optimal. The former leader had been paused just
  before it sent a backup's allocation, and resumed while the worker still had a connection to it. The rule took the allocation that arrived last,
  of any leader. It now uses only those of the round's epoch. The traffic is not kept, so this cause is inferred from the log and the records.

## Sequences without a finding

| Area | Sequences |
|---|---|
| Random overlapping faults | 3 replicas and 4 workers with their own disks, 16 unpacked files of uneven sizes on two disks each, windows, two models, manifests, and memory limits of 2 to 10 MB. Stale, resized, half-written and zero-filled copies. Up to four of: a killed, paused or throttled worker, a stalled, unreadable, rewritten or repaired file, a vanished disk, a killed or paused leader, a revert. Cancellation with resubmission |
| Copies | A worker with only stale copies dies between its part and its fingerprints |
| S3 | MinIO behind a proxy that cuts, delays and stalls responses. 1 to 60 files, three encodings, column subsets, and limits of 60 MB to 1 GB. An object replaced during the loads, an outage of 8 s, a killed or paused worker, a killed leader |
| Operators | 8 hours in which two equal submissions, a named model, a candidate, a cancellation, a revert, a promotion and `forget` race, with the leader killed in half |
| Upgrades | From both releases in the middle of a retrain, with one replica's disk lost and the new leader killed; then a revert and both models' next hour. From `bd2dd1e` also windows, a stale copy and an old candidate's promotion |

Throttling was meant to cause deferred splits and parts without a step. We did not count how often it did.

## Counts

| Run | Commit | Faults | Violations |
|---|---|---|---|
| `acceptance`, seeds 71301 and 71302 | `c9fcb87` | 866 | 2, of the idempotency rule |
| `long_run`, seed 71303, one cluster, after which we stopped it | `c9fcb87` | 204 | 1, the slow recovery below |
| Random overlapping faults, 106 models | `c9fcb87` | 174 | 2, finding 7 |
| The same, 253 models | Between the fixes | 370 | 0 |
| `acceptance`, seed 71305 | `7f27290` | 485 | 0 |
| `long_run --seed 71304 --only 0 1`, 1,874 models | `7f27290` | 726 | 1, of the allocation rule, in two versions |
| Random overlapping faults, 72 models | `097c271` | 123 | 0 |
| S3, 32 models and 2,043 disturbances of responses | Between the fixes, and `097c271` | 32 | 0 |
| Random overlapping faults, 38 models | `983f36a` | 70 | 0 |
| `acceptance`, seed 71306, three scenarios | `983f36a` | 19 | 0 |
| Random overlapping faults, 17 models | `43344b3` | 29 | 0 |

At `983f36a`, the sequences of findings 1 to 3, 5, 6 and 8, the operators' races and both upgrades passed again. All but the races
were repeated at `43344b3`, the last commit checked.

## Open

- Two equal stale copies are still trained on if there is no manifest and the leader never saw the earlier file, as after a
  failover. So is a sole stale copy while the leader cannot read its own. Both follow from the code, and are in the manual.
- A file that loads but can never be fingerprinted, as with a bad sector in an unused column, now costs the straggler timeout
  and its worker for that retrain. This was not run.
- The first long run missed its 60 s limit for a replica that started empty. That explains the same event in
  [the scheduler's runs](scheduler-fault-runs.md): nothing hung. By its files' times, the replica copied about 10,000 blobs at a
  steady 230 a second and then 3,700 entries, at a load average of 50 to 140. `--clusters 2` had made the history about four times
  as long as the default does. Each blob costs a request and two fsyncs, so batches should be faster.
