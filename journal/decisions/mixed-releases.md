# Replicas with different releases

## detnewton

The stored formats change after 0.1.0, so a mixed cluster must refuse. 0.1.0 has no check, and cannot be given one.

| Option | Verdict |
|---|---|
| A number in the report, or in a header | 0.1.0 ignores unknown fields. It would count the new replica's disk, admit it, and copy its entries |
| The number in the path of every consensus and archive request | Chosen. 0.1.0 answers 404 and executes nothing |

A new replica answers other numbers with 409 and the upgrade step, because 0.1.0 copies that text into its readiness
reason. A 404 would also have meant "this blob is absent" to it. The health routes keep their paths.

Three real replicas, upgraded one at a time:

| State | Result |
|---|---|
| One new | It names both peers and the step. The other two serve and retrain |
| Two new, also with `--force-recovery` | Both name the third, which reports no quorum |
| All new | The same version and coefficients as before |
| One back on 0.1.0 | It shows the step from the 409. With `--force-recovery` it says that its peers have not reported. The other two serve |

## etcd

A 3.6 member in a 3.4 cluster was reported to crash the healthy members for good. etcd refuses a member that is too old,
but not one that is too new, and by then the replica's former member has been removed.

| Check | Where | Why it is not enough alone |
|---|---|---|
| Within one minor release of every running member, or of all founders | The plan | All replicas can skip a release together, and a member that is one release too old passes |
| The cluster's version or the next | The sponsor, before it removes the old member | A new cluster has no version until it has reached every member |
| The same, for the version in the member's own database | Before a start from that disk | A learner discards its disk |

For the last, a marker file would have been shorter than the bbolt reader, but 0.1.0's disks have none. Searching the
file for the key would also match users' text.

The option that skips the peer address check was a variable, so that a release that had renamed it would ignore it. That
silently enables the check on 3.7. It is now a flag chosen by the version, and a wrong name stops etcd with an error.

Run with 3.4.23, 3.5.16 and 3.5.30: one member up and back, a rolling upgrade, an upgrade of all at once, and a 3.4 member
against a 3.5 cluster, both running and stopped. The last was refused with nothing changed. Neither Debian nor conda-forge
offered 3.6 or 3.7, so the tests use a stub that prints those versions.

## From 3.5 to 3.6

A restart of all replicas from 3.5.16 on 3.6 was reported to lose the quorum. 3.6 reads the membership from a table in which
early 3.5 releases do not record a learner's promotion, and here every replica that has restarted was a learner. etcd
requires 3.5.26 first.

The database holds no patch number, so a member now records its release in a file once it has a quorum. 3.6 starts from
3.5 data only if that file says 3.5.26 or later; a missing file is refused too. It also does not join while an earlier
3.5 member votes, because that member's snapshot would carry the same table.

Run with real 3.5.16 and 3.5.30, and the stub as 3.6, which Debian and conda-forge still lack: one replica and then all
three were refused, with every file's hash unchanged. After a start on 3.5.30 the value was intact and the stub was launched.
