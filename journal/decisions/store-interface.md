# The store: current reads, unknown outcomes and growth

All figures: etcd 3.4.23, three members on one 32-core machine that other jobs kept at a load average of 30 to 180.

## Reads

P4 needs a read that is certainly current. etcd's linearizable read uses ReadIndex, which can return stale data after a
process pause before 3.4.42 and 3.5.28, and Debian 12 ships 3.4.23.

| Option | One read, ms | 1,000 concurrent reads, ms | Verdict |
|---|---|---|---|
| ReadIndex, one request for each caller | 6 (3-26) | 2,145 (1,025-2,948) | Affected by the bug |
| Write a key, then read | not run | not run | Creates a revision for every read |
| Transaction with the reads in its success branch and a no-op delete in its failure branch, coalesced | 20 (6-46) | 111 (63-942) | Chosen |

Median and range of 9. The second column's gain comes from coalescing alone, and the first column's loss from the log.
etcd routes a transaction through Raft unless both branches contain only ranges (`isTxnReadonly` in its source). On
3.4.23 such a read advanced `raftIndex` and left `revision` alone. A test holds 20 bursts of 1,000 reads to under 100 log
entries.

A caller may only share a request that was sent after its call began. Joining one in flight would be the obvious design,
and is a stale read. A request that was lost with the Raft leader is never answered, so the coalescer sends the next one
alongside it after half an election timeout.

## Writes that etcd loses

A proposal that was forwarded to a dead leader is not reported either, and would cost the whole write timeout of 5 s.

1. First rule: the outcome is unknown once a later read has overtaken the write. Too eager: at a load average of 180, a
   benchmark with 200 concurrent writes failed with an unknown outcome after 90 s. We did not establish that this rule,
   and not the timeout, fired. But an unknown outcome makes the leader resign, so a false one is expensive.
2. Chosen: one overtaking read suffices if the Raft term has changed, and otherwise four are needed. The same benchmark
   then ran to its end.

## Watches

Resuming from a revision needs handling for compaction, and every consumer rereads its keys anyway. So a watch carries no
data: it notifies when it is created and after each change, and a reconnection is just another notification.

## Client endpoint

The plan was loopback TCP with client certificates. A Unix socket in a 0700 directory is stricter, since another
replica's certificate is no use, and needs neither a port nor a handshake. The JSON gateway works on it in 3.4.23 and
3.5.30. The socket is reached through `/proc/self/fd`, because its path is limited to 108 bytes. Wrong guess: that etcd
removes a stale socket. It does not, so every restart after SIGKILL failed until the supervisor did.

## Corruption

etcd checksums its log but not the values in its database, and its corruption check needs the peers' client endpoints.
Each value therefore carries a CRC-32 of its key and content, and a format version. This does not detect a missing key.

## Growth

Lease renewals write four times a second, about 10 million revisions a month. etcd compacts every minute and snapshots
every 5,000 entries instead of 100,000. `benchmarks/consensus_growth.py` writes 200 values of 1 kB a second:

| Writes | Database, MB | Log files, MB | RSS, MB |
|---|---|---|---|
| 6,000 | 8 | 128 | 106 |
| 24,000 | 33 | 128 | 142 |
| 54,000 | 35 | 128 | 152 |
| 84,000 | 35 | 192 | 146 |

The database reuses freed pages, so no defragmentation is scheduled. `--max-wals=2` bounds the log files, but this
run was too short to show a purge, and a month's 10 million writes were not run.

## SQLite

`journal_mode=WAL` with `synchronous=FULL`: with NORMAL, a commit in WAL mode can roll back after a power loss (SQLite's
documentation, as quoted in Android's reference). A second process is refused by `flock` on the directory, which also
covers etcd's directory and gives one message for both stores.

## Not built

Store-level leases (see leader-election.md), and a dump and seed of all keys: a backup copies the archive, from which the
head is rebuilt. The cost is that a backup lacks the queue and a schedule set through the API.
