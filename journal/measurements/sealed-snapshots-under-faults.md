# Sealed snapshots, pulled transfers and `bootstrap` under faults

A model that wrote none of these parts checked them on loopback, on 8 cores of a machine with a load average of 45 to 100. No check found a violation.
Reading the code of the listing after a publication found four bugs, and an upgrade test a fifth. Each has a test that failed before its fix:

- [An upgrade started a follow-up on unchanged files](../bugs/control/upgrade-starts-follow-up.md)
- [A new leader's lagging mirror undid a correction](../bugs/copies/lagging-mirror-undoes-correction.md)
- [A failover lost the follow-up for a designated worker's correction](../bugs/copies/failover-misses-shard-correction.md)
- [A follow-up dropped an older snapshot that was being rewritten](../bugs/copies/follow-up-drops-rewritten-snapshot.md)
- [A cancelled request ended the watch for an earlier snapshot's correction](../bugs/copies/queued-retrain-ends-correction-watch.md)

## The promises

| Promise | Checked by |
|---|---|
| P1 to P5 hold while chunks are cut, stalled, duplicated or corrupted, and relays fail | The fault suite |
| Every retrain ends once the faults have | All runs |
| A published model has the rows of one complete listing, each once, and states its coverage | The acceptance check, and the corrections below |
| A correction that begins before the publication is trained, and a stale copy never is | The corrections below |
| No follow-up starts without a cause, or after a revert | The corrections and the single cases below |
| A recurring name is published only under the time that its manifest states | The schedule below |
| Only `bootstrap` creates a history, and never beside another | The single cases below |

## The project's checkers

Each fault run is one cluster of 3 replicas. `6e88541a` precedes the five fixes, and the other commits have them.

| Run | Commit | Faults | Versions |
|---|---|---|---|
| `--seed 101 --workers shards --only 2` | `6e88541a` | 69 | 328 |
| `--seed 102 --workers shards --only 3 --models` | `6e88541a` | 63 | 534 |
| `--seed 103 --workers pool --only 1 --ids` | `6e88541a` | 134 | 750 |
| `--seed 104 --workers shards --only 6 --summaries` | `fdbe3314` | 63 | 259 |
| `--seed 106 --workers pool --only 4 --models` | `957df790` | 116 | 1,278 |
| Acceptance: `shards`, `schedule` | `6e88541a` | 134, 12 | 112, 94 |
| Acceptance: `recovery`, `faults-3` | `fdbe3314` | 11, 55 | 27, 217 |
| Acceptance: `faults-pool`, `shards` | `957df790` | 42, 134 | 237, 111 |

The run with ids took 23 minutes. Its chunks have 4 KiB, so the injected corruption alone discards about half of the transfers of 1.5 MB.

## As an operator

These ran on 3 replicas, a relay and 3 workers, with scripts that are not in the repository. Each state of a snapshot had its own row count.
A dense model of the corrections was also compared with an independent optimum.

- **Corrections.** In 68 episodes the leader, the relay or a worker was killed or frozen, or none was, around a rewrite of the snapshot, with a dense and an id model.
  37 had designated workers and a standby, whose copy was sometimes stale. 31 had a root and a window of 2. `audit` passed on a replica and on its backup.
  They ran with the first three fixes and the first four.
- **A schedule of `latest`.** All 13 periods were published with their own rows, across 9 kills of the leader. The producer sometimes left the old marker or manifest in place.
- **Single cases.** A designated worker returned after a failover, a revert, a correction and a repeated request. An unfinished retrain was backed up, corrected and restored.
  `bootstrap` was refused beside a history, after a restore, and with two of three disks emptied.

## An open failure with `--models --ids`

`make faults FAULT_OPTIONS="--models --ids --replicas 3 --workers pool shards --clusters 6 --only 1"` ran once at `7687e823`. The cluster with shards passed, with 84 faults.
**The pool failed the checks `P1` and `outcome`,** once in 196 faults and 348 retrains. A second attempt for `hour-32` started 1.1 s after its publication, and published again.
No row had changed, so the checker knew no reason for that attempt. It reported no wrong step or optimum.

The probable cause, which has not been reproduced: the harness builds its hours from hard links. It linked `hour-36` one second before that publication, and the contents repeat
every six hours, so that changed the change times of the files of `hour-30`. In a window of 3, the watch for corrections takes that for a rewrite.
If so, the harness should copy its files, or the checker should accept such a follow-up. Shorter fault tests use the same links.

## Not checked

Five replicas, the fault suite's scripted scenarios, the acceptance scenarios `faults-5`, `gate`, `commands`, `api` and `short`, a stored seal after pruning,
and a follow-up across a pause on real processes.
