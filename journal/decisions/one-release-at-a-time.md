# A cluster runs one release at a time

## Problem

Release 0.5.1 could run beside nodes of 0.5.0. Although it only fixed bugs, that took about 350 lines: a second reading of `where`
and of TSV escapes to predict what an old worker would do, two rules for the keys of ids, and a `cluster_version` that rose only once
every replica reported support. Seven known issues remained, two of them wrong results, and at least six entries in `bugs/` arose there.
The next release changes the inventory, the plan, the contributions and the transport, so each would need two implementations.

## Options

| Option | Cost | Gain |
|---|---|---|
| Keep upgrades of one node at a time | Both versions of every changed message, and a test of each pair | No outage |
| **Stop all nodes once** | No publication and no read from the cluster during the restart. A client keeps its last model | One implementation |

The outage was not measured. A retrain is hourly, and an unfinished one continues after the restart.

## Decision

- `COMPATIBILITY_NUMBER` is 9, so replicas of 0.5.1 and of this release execute none of each other's requests, and each names the remedy.
- Every commit and every restore stores `cluster_version` 3, which 0.5.1 refuses. The version no longer waits for the other replicas.
- Stored data of every release still opens. `tests/upgrade/release_0_5_1` was written by `3af28a4e` before any format changed.
- A new client still reads an older cluster, because programs that read models are upgraded first.
- A backup no longer compares counters with a replica that states no `root_digest`. It refuses the source.

## A lesson

The rolling-upgrade test ran a "next release" that incremented both version numbers and changed no message. It passed throughout,
and could find none of those bugs: they were differences in meaning between two real releases.
