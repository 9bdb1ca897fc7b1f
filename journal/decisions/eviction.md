# Evicting a silent replica

## Problem

With one of three or two of five replicas dead, one restart ended every read until an operator forced a recovery, and so
did the next restart. [The start rule](start-rule.md) waits for every replica, because an absent one may hold the only copy
of a version.

The proposal: the running majority commits the eviction of a replica that has been silent for 20 s. It then counts towards
no quorum until a committed readmission, and a write still needs a majority of all replicas. So a restart need not wait for it.

## The model

`tests/storage/consensus/membership_model.py` extends the recovery model from one write to a log with membership changes. It tries
every combination of log prefixes, former members' disks and empty disks that a damaged minority explains, every view of
the reports and every start order. An intact member can also keep running without reporting.

Three replicas, with c evicted and readmitted twice, 1,585 cases:

| Rule | Unsafe | Stuck |
|---|---|---|
| No condition on the disks that hold the eviction, as proposed | 45 | 0 |
| Writes are confirmed during the eviction | 19 | 0 |
| No start from an empty log | 0 | 16 |
| As built | 0 | 0 |

**The proposal is unsafe as stated.** The remaining disks do hold every version, but the evicted member does not know of its
eviction. Let c keep running behind a partition, and b return on a disk from before the eviction. a and b start, b votes for c, and they
serve the old head. So a restart omits an evicted replica only if a majority of all disks holds the eviction. A disk from before a
*readmission* is harmless, provided that an uncommitted readmission in the greatest log counts.

**Raft counts a removed member until its leader has applied the removal.** An admission removes only stopped members, but a
silent replica's member may run. A write just after the removal can be on a and c alone. Only the next membership change proves that
the leader has applied it. So a learner that never starts, the barrier, exists around the removal, and the store withholds its
answers while it sees one.

**An eviction makes every remaining disk necessary.** With voters a and b, the loss of b's disk would need a rebuild, where c's return
used to suffice. b now writes the log that etcd creates for a joining member, under its former id. To the start rule
that is an old disk. This also closes [the disk loss during a rejoin](../bugs/consensus/disk-loss-during-rejoin-stops-cluster.md).

No case of the built rule is unsafe:

| Scenario | Cases | Interrupted | Delayed |
|---|---|---|---|
| abc: evict c, admit c, evict c, admit c | 1,585 | 80 | 0 |
| abc: admit b, evict c, admit c, evict a | 3,461 | 227 | 0 |
| abcde: evict e, admit d | 12,544 | 268 | 0 |
| abcde: evict e, evict d, admit e | 38,208 | 824 | 0 |
| abcde: evict e, admit e, evict e | 31,354 | 1,462 | 0 |
| abc: evict c, admit c, add d, add e | 52,744 | 2,864, and 186 stuck | 1,744 |
| abc: add d, add e | 8,477 | 453 | 350 |
| abcde: drop e, drop d | 16,976 | 1,224 | 0 |
| abcd: drop d, evict c | 5,693 | 498 | 0 |
| abcde: evict e, drop e | 3,339 | 20 | 0 |

The stuck cases that I read have four replicas and a lost disk. For a while the model counted an even set as an interrupted change.
A review showed that all 186 are settled states, so they are an open liveness defect, and the model reports them as stuck again.
A [later run](../bugs/consensus/stop-during-membership-change-needs-operator.md) has none.
The model has one Raft term, and no corrupt or full disks.

"Interrupted" cases lose nothing, but need an operator: all replicas stop in the middle of a membership change. Those that I read
also have a damaged disk, but the review found 4 to 16 in each of four scenarios that have none. "Delayed" ones start once a member has timed out.

## Options for etcd

| Option | Verdict |
|---|---|
| A key, with the member left in place | The member still acknowledges writes, so each would need a second check. A stopped disk's keys are hard to read |
| Point the member's peer URL at nothing | No fence: the member dials the others itself. On paper |
| Replace the member by a placeholder whose URL names the replica | Chosen. The quorum is unchanged, the log reader already replays membership, and an ordinary admission ends it |
| `--force-new-cluster` after a lost disk | Drops entries above the commit index |

## The archive

Copying every blob to the remaining replicas before the eviction is unnecessary. Each replica names the evicted ones in its
acknowledgements, and then records their ids on disk. A majority of such disks intersects the majority of any blob. The common
disk either has the blob, or acknowledged it later and so excluded the evicted replica. Only etcd's logs show that an
eviction is still in force, so the catch-up asks for them first.

## Measured

Longest gaps in seconds, on four cores of a machine with a load average near 30. `tests/faults/harness/membership.py` retrains without
pause, reads from every replica and checks the clients' record.

| Event | Reads | Publication |
|---|---|---|
| Loss and eviction of 1 of 3 | 0.3, 0.3, 0.6 | 2.5, 2.8, 1.6 |
| Loss and eviction of 2 of 5 | 0.2, 0.2, 0.6, 0.2 | 3.2, 4.6, 1.7, 3.3 |
| Then the leader restarts on an old disk, of 3 | 2.1, 3.0, 4.8 | 3.0, 3.6, 5.9 |
| The same, of 5 | 2.0, 2.5, 3.2, 2.4 | 2.6, 2.5, 5.2, 3.4 |
| Readmission | 0.2, 0.5, 0.6, 0.8 | 1.2, 3.0, 3.8, 3.5 |

With `detnewton coordinator` processes, the default timeout and SIGTERM, a restart beside the largest dead minority interrupted reads for
3.8, 5.1 and 3.9 s with three replicas, and 4.9, 3.8 and 3.1 s with five. The second of each had `--force-recovery`. All include the interpreter's start.

## Still open

- A majority that does not keep running until the eviction waits, as before.
- While a bare majority remains, an empty or older disk makes it wait for the evicted replica, or an empty machine under its name.
- An evicted replica cannot outvote a silently corrupt etcd database.
- A voter that loses its disk and changes its address at once is not matched with its id. If it was needed for a quorum, rebuild.
- etcd has no conditional membership change, so [the barrier names its member](../bugs/consensus/admission-removes-eviction-barrier.md).
