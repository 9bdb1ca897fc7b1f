# Recovery of a replica's etcd member

## Problem

Raft assumes that a disk never forgets. Let a and b acknowledge versions 2 to 10 while c is down, put b's disk back to
version 1, and start b and c: they elect a leader and read version 1. `test_etcd_without_the_supervisor_rolls_back`
reproduces this, and the tests after it run the same disks through the supervisor.

## While a quorum runs

| Option | Verdict |
|---|---|
| Restart in place, and let etcd's "tocommit is out of range" panic reveal an old disk | Works only under the same leader. The member can vote first |
| A marker file that shows a clean disk | An old copy contains its marker too |
| Add the learner first and remove the old member last | Keeps the old disk valid for longer, but two members cannot share a peer URL |
| Remove the member, add a learner, promote it | Chosen, for every restart. 1.1 to 1.3 s from process start to ready on loopback |

The cost: with three replicas, both others are needed while the learner catches up. The archive is repaired before the
removal to keep that interval short.

## Without a quorum

| Option | Verdict |
|---|---|
| `--force-new-cluster` on the best disk | Has a phase with one voter, and keeps only what that disk knows to be committed |
| Start each member alone and parse its log output for its position | It dials its peers and can vote. The output is not an interface |
| Read the write-ahead log in Python | Chosen: under 250 lines, no process, and it gives the membership too |

Only the smallest quorum with the greatest logs starts. We expected to need an agreement protocol on that set, but do not:
logs are totally ordered, so the lowest of the members that lack a write is last in every view and never starts.
That argument was wrong, and the rule has been replaced: see [the start rule](start-rule.md).

Membership matters because every restart changes a member's identifier. An old disk often belongs to a removed member, and
would start, be refused and leave the quorum one short. Such a disk counts as empty.

A first start needs all replicas to be present and empty. The founders are named by random per-start identifiers, so a
founder that voted and then lost its disk cannot start as a founder again. They start one after another, because each asks
the others for their member list before it serves its own. Starting all at once took 0.52 to 1.69 s, against 0.43 to
1.42 s in turn (n=6 and 12, loaded machine): the gain, if any, is within the noise.

## Found by review, before any test failed

- A replica could discard its disk while a starting member had not yet verified its own values. If that one proved corrupt,
  a single bad disk left one usable copy. Rejoining now waits until no member is starting.
- A learner whose cluster lost its quorum did not report its disk for 60 s, which blocked the restart of the others.
- After a power loss, a record before the last can be torn. Treating that as corruption could disqualify every disk at once.

## Found by running

`benchmarks/consensus_soak.py` crashes replicas and members at random moments of a recovery. It lost no write and never
needed an operator, but its log showed stalls:

| Symptom | Cause | Change |
|---|---|---|
| Admission times out after 5 s | Raft turns a membership change into an empty entry while the previous one is unapplied (`stepLeader`), and nobody is told | A read through the log before each change, and the detection of lost proposals |
| A learner takes 6.3 s instead of 0.3 s, once the log has passed 5,000 entries | Inferred from the timing: its snapshot covers its own announcement, so it waits for etcd's request timeout | Restart the learner one election timeout after its snapshot: 0.85 s |
| "member not found" on adding a learner | The identifier is a hash of the URL and the current second, and was just removed | Retry |

The second would have affected every restart in production, and no short test.

| Run | Replicas | Episodes | Crashes during recovery | Acknowledged writes lost | Time to ready: median, maximum |
|---|---|---|---|---|---|
| Before these changes | 3 | 22 | 72 | 0 of 4,398 | 2.9 s, 10.3 s |
| Before these changes | 5 | 15 | 87 | 0 of 3,853 | 6.0 s, 14.5 s |
| After | 3 | 33 | 141 | 0 of 2,905 | 3.2 s, 5.5 s |
| After | 5 | 24 | 151 | 0 of 3,361 | 4.9 s, 12.6 s |

The seeds differ, and the load average was about 35 before and about 100 after.

## Checked in etcd's source

- Promotion requires only 90% of the leader's log (`isLearnerReady`), so it does not prove that a learner is current. The
  supervisor asks only after the learner has applied its own announcement.
- Frames have a 56-bit length with the padding in the top byte, checksums are chained, and a record with an all-zero
  512-byte sector is torn (`wal/decoder.go`). A test compares the reader with a live member after a snapshot and a new segment.
- `--strict-reconfig-check` is off. Admission removes only stopped members and adds only learners.
- The option that skips matching a peer's certificate with its source address is renamed in 3.6 (etcd pull request 19362).
  It is passed as a variable, which a release that does not know it ignores.

That was wrong for 3.7: see [mixed releases](mixed-releases.md).

The tests pass with 3.4.23 and 3.5.30. 3.6 was not available, and real power loss was not tested here.
