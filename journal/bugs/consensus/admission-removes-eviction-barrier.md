# An admission removed an eviction's barrier, and a confirmed version was lost

It was inferred from the membership model, and a model that wrote none of the code reproduced it with five replicas. The evicting coordinator was paused after it
had added its barrier. An admission through another replica removed the barrier as a stale learner. The delayed removal and a revert then committed with the vote of the removed member, and two old disks lost the revert.

**Cause.** etcd has no conditional membership change, so no check before the removal can show that the barrier still exists when it commits.

**Fix.** There are two independent changes.

1. The barrier's URL names the member to remove, and any replica that removes the barrier removes that member first. Member ids are never reused, so a delayed removal finds nothing. etcd allows one learner, so
   the barrier also excludes a second eviction.
2. The start rule waits if a former member's log is greater than every voter's. This covers removals that can have no barrier: that of a learner or a stopped member, delayed until it votes again.

| Membership model, writes confirmed during the removal | Unsafe before | After | Need an operator, before and after |
|---|---|---|---|
| abc: evict c (182 cases) | 5 | 0 | 10, 15 |
| abc: evict c, admit c, evict c (1,058) | 19 | 0 | 79, 98 |
| abcde: evict e (1,159) | 16 | 0 | 20, 36 |

**Rejected, on paper.** Refusing admissions while a barrier exists leaves the same race with whoever clears an abandoned one. Confirming only while etcd has all
its voters is safe without barriers, but blocks reads twice in every restart, and for a whole catch-up beside a replica of 0.5.0. A barrier around every admission's removal would
block reads for four commits in every restart.

**Tests.** `tests/storage/consensus/test_overlapping_changes.py` interleaves the requests of three replicas' real `Admissions` in 1,200 seeded schedules.
`test_no_restart_loses_a_write_that_a_removed_member_acknowledged` in `test_planning.py` covers the start rule. It replaces a test that expected the model to find this loss; the model
still finds the one of a replica's removal without a barrier.

**Cost.** The last column: if all replicas stop within the milliseconds of a removal, a few more states wait for an operator. An eviction that has begun is always completed, even if the silent replica returns. A replica
of 0.5.0 still removes barriers in the old way until it is upgraded.

**Not closed (inferred, not reproduced).** Two admissions through different replicas can leave three voters of five for a moment. A replica that never lists the members in that moment could confirm a write that only two hold.
