# The control state is stored under the archive's head

**Problem.** The queue, the schedules and the verdicts lived in etcd, which a backup cannot read. Each replica kept a lossy copy,
`history/schedules`, and ordered two copies by a key of six estimates. A restore lost the queue, and a forced recovery combined an
old queue with new versions.

**Decision.** The state is a set of opaque documents. They and their root travel in the round's upload, and the head names the root.
A replica writes the head into `state` together with the entries that it covers, so one disk holds one state.

| Question | Options | Choice |
|---|---|---|
| How is a superseded document deleted? | Like a record, after incrementing `collection_count`. That makes a commit in flight upload again, and there is now garbage in every 30 s pass of every replica after any write | Each blob starts with its commit's sequence number. No later commit can name it again, so no commit has to fail. Equal contents are stored twice |
| What if a crash leaves an entry after `state`, or `state` is corrupt? | A second fsync for the head; the root's digest in the entry, which is circular | The root names its entry. The oldest root of a committed entry is committed too |
| Does a forced recovery adopt a root that no disk has confirmed? | It could be one that a deposed leader was told had failed | No |
| What does `--skip-damaged` do with one lost document? | Drop only that one, which breaks invariants that storage cannot see | Drop all, and say so |
| What happens below `min_free_bytes`? | Refuse, so that the retrain that fills the disk cannot be cancelled | Documents may use the reserve, except its last 8 MiB |

A write whose answer was lost, and which later commits have followed, has an unknown outcome: roots form no chain.

**Cost.** The blobs of one upload were fsynced in turn, and are now fsynced concurrently. `benchmarks.history_commit`, 3 replicas on
4 cores of a busy machine, medians of 20 commits in three alternating runs, in ms. These commits have a root and no document.

| Record | Before | After |
|---|---|---|
| 0.1 MiB | 14.2, 15.4, 13.1 | 16.2, 14.3, 17.3 |
| 10 MiB | 57.8, 70.1, 72.0 | 57.4, 62.4, 75.5 |

**Tests.** `test_documents.py` and `test_cluster_identity.py` in `tests/storage` succeed `test_schedules.py` and the schedule cases of
`test_repair.py`. Its cases of due times that fire again, and `test_cancelled_alias_does_not_fire_again_beside_a_queued_retrain`,
concerned a lost queue; `test_queued_retrain_runs_after_a_restore` succeeds them. The fault suite's breakpoints ignore commits
without a version, so that they still stop inside a round's commit. A catch-up no longer requests pages from a peer that has
nothing new, so `test_replica_that_keeps_retrying_its_recovery_does_not_block_commits` refuses the peer's state instead.
`tests/nodes/coordinator/test_forced_recovery.py` succeeds `test_archived_failures.py`, which merged two states. The cases of oversized
transactions in `test_oversized_writes.py` became one, because documents have no such limit.

The fault suite's checker assumed that a follow-up has its own retrain id. It now accepts a second publication and a new attempt under
one id, but only after a partial publication.

Two expected failures of `test_archived_failures.py` now pass on three replica processes, in `tests/storage/test_recovered_outcomes.py`.
Each gives every replica the etcd data of the time when the retrain was queued, and forces a recovery.

| Expected failure | Successor |
|---|---|
| `test_failed_retrain_that_was_then_cancelled_does_not_run_again` | The same name. Its files are repaired before the recovery |
| `test_unlisted_id_resolves_to_the_rejection_of_a_deleted_snapshot` | `test_rejected_retrain_does_not_wait_for_its_deleted_snapshot` |

`tests/storage/test_cancellation_durability.py` covers the commits that the fault suite's breakpoints ignore. It stops the leader
when a cancellation's blobs are stored, when its transaction is applied, and after its confirmation. It then either kills the leader and
empties its disk, or resumes it after an election. The cancellation is absent after the first stage, and complete after the other two.
A planted defect that omits the model's document from the commit fails the test.

## A corrupt superseded root stayed on the disk

One of the twelve clusters of the long fault run (seed 1) missed the 60 s limit for a repair, and then failed its audit. The damage had hit the header of a
superseded root. The peers had deleted their copies, and without its header the blob counted as an orphan, which is kept for two passes and another version, or for 15 minutes.
The assumption was that a blob's own bytes say whether it is superseded. A corrupt blob that nothing refers to is now collected in the next pass, whatever it was.

## Two timing defects that the tests found

- A due time was made to fire even if its listing outlasted the interval, because short intervals lost due times. A leader that was blocked for three hours then fired the stale hour. The start of the listing now counts for at most `deadline_seconds`.
- After a listing had found a changed file, the earlier confirmation stood until a thread had computed the deleted files. One test failed once, under load. The confirmation is now revoked before that thread starts.
