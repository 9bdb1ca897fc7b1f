# Replicating and collecting blobs

All timings: loopback, one ext4 disk shared by the replicas, a 32-core machine at a load average of 10 to 30.

## An acknowledgement can outlive its disk

Replica B acknowledges a blob, loses its disk, recovers from peers that do not have the blob yet, and votes. The commit
then lands with the blob on a minority, although every replica appears healthy.

| Option | Outcome |
|---|---|
| Recovery copies only committed versions | Misses exactly this blob |
| Recovery copies every blob, committed or not | Needed, but insufficient: the other acknowledger may store the blob after it was listed |
| Recovery increments a store key that commits are conditional on | Correct, but needs a quorum before the replica votes, which a restart of the whole cluster does not have |
| A second round trip to confirm the acknowledgements | Adds up to 200 ms to every round |
| Each acknowledgement lists every replica's incarnation | Incarnations need an order, which an empty disk cannot supply without a clock |
| A peer changes a random token before it lists its blobs; acknowledgements carry the token | **Chosen**: no clock, no store, no extra round trip. A changed token makes the leader send again |

My first version changed the token on every listing. A replica with a full disk retries its recovery indefinitely, and
would have restarted every commit slower than its retry interval. The token now changes once per recovering process.
With the token held constant, `test_acknowledgement_is_void_if_...` fails and no other replication or retention test does.

## Orphans

A blob that no entry names is an orphan, or belongs to a commit in flight. An age threshold alone would make P2 depend on
clocks and on the longest pause. The collector therefore increments a counter in the head before it deletes, which fails
any commit in flight.

That was safe but not live. On rereading I saw that a commit slower than two passes (300 MB at 40 Mbit/s) would have its
own blobs collected on every attempt. A test with a delayed transaction fails on that rule. An orphan now waits for a
later version or for 15 minutes; expired records do not wait.

## A paused peer

At most two uploads to a peer are in progress, and a third cancels the oldest. My first test used 100 kB blobs, forced a
garbage collection, and passed. It hid two leaks, which 30 MB blobs showed:

| Leak | Before | After | Fix |
|---|---|---|---|
| Closing a connection waits until the peer has read the buffer | 14 connections after 12 commits | 3 | Abort the transport |
| The cancelled request's traceback keeps its blobs in a reference cycle | 649 MiB resident after 40 uploads | 140 MiB | Release the blobs when the task ends, and write copied chunks, not views |

## Commit time

`python -m benchmarks.history_commit`: replica processes, TLS, SQLite or an in-memory store, four blobs. Medians.

| Record | Replicas | One write and fsync | Commit | Until readable |
|---|---|---|---|---|
| 50 kB | 1 | 0.9 ms | 4.6 ms | 9 ms |
| 50 kB | 3 | 1.6 ms | 15 ms | 24 ms |
| 10 MiB, views | 3 | 10 to 16 ms | 44, 51, 50 ms | 56, 61, 62 ms |
| 10 MiB, copied chunks | 3 | 12 to 14 ms | 53, 65, 60 ms | 63, 82, 74 ms |
| 300 MiB | 3 | 238 ms | 1,204 ms | 1,273 ms |

The two 10 MiB rows were not alternated, so the difference includes a change in load. Three copies go to one disk here,
which makes three times the single write the floor. The leader does not hash its blobs again; a peer hashes while it
receives.

Ways to fsync four blobs, without the network (median of 30, in random order):

| | Each in turn (kept) | Write all, then fsync all | One thread each | One packed file |
|---|---|---|---|---|
| 50 kB record | 4.0 ms | 3.9 ms | 3.3 ms | 1.7 ms |
| 10 MiB record | 10.8 ms | 10.8 ms | 10.1 ms | 9.6 ms |

In a fixed order, "each in turn" measured 37 ms against 14 ms, and I nearly rewrote it. It had simply run first in each
repetition. A packed file saves 2 ms, and would prevent keeping a checkpoint while its record expires.

## Writes that outlive their task

A test that deleted a stopped replica's directory failed once: a file vanished under it. Cancelling a task does not stop
its thread, so a replica could still write after it had closed its log. Closing now refuses new writes and waits for the
ones in progress.
