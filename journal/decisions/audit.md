# The audit: telling a missing file from a lagging replica

## Problem

A deleted record must fail the audit on any one replica. A replica that was killed before it received that record must
not, and neither must a record that expires while the audit runs. The files alone look the same in all three cases.

## Options

- Require each record on a majority. That misses a deletion on one of three replicas, and cannot check one replica alone.
- Require every record up to the replica's newest entry. That flags a replica that is still fetching, and misses the
  deletion of the newest entry.
- **Chosen:** each replica writes a checksummed claim: its newest entry, the version up to which it holds every blob, and
  the version up to which records may be gone. The claim is written after the files that it covers and before any
  deletion. The audit reads it first, and reads it again when a blob is absent.

One test alters, truncates and deletes every file of a replica in turn, and requires the message to name that file.

## Parallel replay

Seconds to replay real records, at a load average of about 50 on 32 cores:

| Records | Serial | 16 threads | Up to 16 processes |
|---|---|---|---|
| 5 rounds, 300 workers, 200 features, 4 pooled (103 MB) | 0.51 | 0.72 | 1.30 |
| The same, 12 times | 4.42 | 8.44 | 2.05 |
| 8 rounds, 1,000 workers, 100 features (28 MB) | 0.53 | 0.79 | 1.24 |

Threads lose, presumably to the interpreter lock. I first started one process per 32 MB of records, which made the first
case slower: bytes predict the time badly, since the second data set takes as long with a quarter of them. The audit now
replays serially, and starts processes once the measured rate predicts more than 1.5 s for the rest.
