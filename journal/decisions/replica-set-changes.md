# Changing the set of replicas

## Problem

Going from three to five replicas needed a backup, a restore and an outage, because each node took the set from its configuration.

## Options

| Where the set is stored | Verdict |
|---|---|
| The configuration, with a rolling restart | Replicas with three and with five names have majorities that do not intersect |
| etcd's member list | It lacks a replica during each rejoin, and has no API addresses |
| The archive's head | Backups would carry it into a deployment of another size, and the supervisor needs it before any head |
| An etcd key, copied to a file and passed on in reports | Chosen. The leader writes it under its fence between two commits, and a new leader reads it from its own member |

No joint configuration is needed, because the set of four is one: three of four contain two of the three, and are three of the five.
Four replicas tolerate one damaged disk, so etcd may have three voters then, as the rule of N - 1 voters already allows. A new replica
is therefore added like one that has stopped as a learner. It copies the archive before that.

Each request makes one change and names the generation that it follows, so a delayed copy changes nothing.

## What the model found

The model and its results are in [eviction](eviction.md). Without these precautions, it loses confirmed writes.

| Counterexample | Unsafe cases | Precaution |
|---|---|---|
| etcd's leader has not applied the fourth promotion, so two of three commit the set of five | 473 of 39,172 | A barrier before each change |
| Two old disks of five are a majority of the former three, and show the third as evicted | Not counted | A replica reports no eviction while its configuration names a replica that its disk lacks |
| Both removed members keep running, and have a quorum of five with one old disk | Not counted | The first must report that it has stopped, or the operator declares it |
| One removed member keeps running, with one old and one lagging disk | 1,888 of 41,747 | The start rule counts one unseen member beside the logs that lack the last change |

I had foreseen only the second. Its precaution needs the new configuration on every replica's machine before a growth, which the leader
checks. A replica that is to be removed cannot start with that configuration, so replacements precede a growth.

## Workers, relays and clients

After the first change, each hub sends the replicas' URLs on every connection, and relays pass them on. Nodes dial those and their
configured ones. Clients [learn them from a response header](../bugs/consensus/client-never-learns-added-replicas.md). A leader that is to be
removed resigns first.

## Measured

With the load and the checker of `tests/faults/harness/membership.py`. No read of a remaining replica failed. A removed one answers 503.

| Change | Longest gap in reads, s | In publication, s |
|---|---|---|
| 3 to 5 | 0.4, 0.4 | 3.0, 2.4 |
| 5 to 3, removing the leader | 0.2, 0.6 | 2.1, 3.6 |
| 5 to 3, removing two dead replicas | 0.1, 0.5 | 1.8, 1.8 |

With TLS and the manual's steps, 3 to 5 and back twice took 2.9, 1.4, 8.0 and 2.0 s, and none of 365 reads failed.

Not run: distant sites.

## Faults during a change

An independent test injected faults during changes on real processes. The clients' record violated neither P2 nor P4, and 13 cases passed. These did not:

| Case | Runs | Probable cause, from reading |
|---|---|---|
| 3 to 5: an original replica dies before the fourth has joined. The quorum ends 20 s later, until it returns | 2 of 2 | The fourth needs the dead replica for its copy, and `evict_replica` then leaves 2 live voters of 4 |
| 5 to 3: all replicas restart, on intact disks. None is ready after 75 s; `--force-recovery` loses nothing | 2 of 2 | `can_elect_older` starts 2 members, and etcd's 5 voters need 3 |
| 5 to 3: a remaining replica restarts just as the change commits, and the quorum ends | 1 | Unknown |
| `apply --stopped` times out when it replaces an evicted replica of three by a new name | 1 | The new replica waits to copy from the dead one |

`tests/faults/harness/interrupted_changes.py` delays etcd's voters after a change. Four of its five scenarios failed before these rules:

| Rule | Cause that it removes |
|---|---|
| A catch-up is repeated only if the peers have changed | An added replica copied again from the same peers, and needed all of them |
| A placeholder waits until a majority runs voters | It raised the quorum of three voters to 3, with two alive |
| A removed member runs until etcd has removed it, and its replica never leads | Its stop and one crash were two faults of four |
| The start rule counts a removed member only until it reports a stop, and rule 1 needs etcd's quorum too | It counted one even after an addition: all 24 stuck cases of "abc: add d" |
| A stopped replica is removed first | The added one needed its archive |

The model asked for two more. With an even set, a placeholder precedes each removal ("abc: add d, evict c": 870 stuck cases before, 0 after).
No replica rejoins while a removed one is a voter ("abcd: unlist d, admit c": 32 unsafe cases).

Rejected: counting only the votes of logs that are no greater cut the interrupted cases of "abc: add d, evict c" from 876 to 198, but partial replication
can reorder logs, and the model does not cover that. Catching up from half of an even set is unsafe if that set is outdated.

## Test failures under CPU load

- **Reads failed during growth to five.** All Raft traffic crosses the harness's event loop. In a reproduction beside 12 busy
  processes, that loop blocked for 1.2 s, 0.9 s of it in a full garbage collection, and etcd then lost its leader. Scans of /proc for
  socket owners took 3.2 of its 9.5 CPU-seconds. The harness now defers full collections and caches the owners. The assertions are unchanged.
- **A paused member received no copy of the database.** The set-up took 27 s, so the member was evicted, as specified. The tests of
  copied databases now exempt that replica, but not the witness. `test_eviction.py` covers the eviction of a paused replica.
