# The stored state of a disk from before a restore replaced the current one

**Found by** a model that wrote none of the code, testing [the save count](stale-schedule-copy-replaces-newer.md).

**Symptom.** After a rebuild or a forced recovery with such a disk among the peers, a confirmed pause was undone. With the save count, a rejection and a sampling rate were lost too.

**Cause.** A restore rewinds the revision and the count, and `copy_entries` compared them across histories.

**Fix.** A peer's copy counts only if its entries continue the local chain, or its head is on that chain. A peer that is behind counts only for a later change of a schedule,
because an independent review showed that a disk that had saved no version after the backup still won by its count.

**Test.** `test_schedules_are_adopted_only_from_the_same_history` in `tests/storage/test_repair.py`.

That disk then kept its own copy while it caught up, and spread it as an equal peer. So a catch-up takes the copy of a peer that is ahead. A running replica does not, because
its copy is confirmed. See `test_disk_that_precedes_a_restore_gives_up_its_schedules`.

**Cost.** One more request to each peer in a catch-up. A change of a schedule on such a disk still counts as later, and its whole copy then
replaces the current one. `test_schedule_change_on_a_disk_that_precedes_a_restore_keeps_the_rates` is that expected failure.

**Closed** by [cluster identity and proven backups](../../decisions/cluster-identity.md).
