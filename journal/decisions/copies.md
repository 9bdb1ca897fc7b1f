# Verifying the copies of a file

## Problem

Through release 0.3.0, the leader used a copy unless a comparison had shown it to be stale. Two batches of fixes added cases in which it
compared, and each left others: equal stale copies, a shard worker's sole copy, a change between the samples of a fingerprint, a
copy with the root's times, a larger copy, and whatever was derived from a copy before its verdict. The check is now reversed: a copy
is denied until it is verified.

## Design

- **A fingerprint** is a file's size and an XXH3 hash of every byte. The sampled and shard fingerprints of older manifests only reject.
- **The authority** comes from `_ShardComparison._find_authority`: the manifest's fingerprint, else that of the root's file, else the one
  that all copies have once every connected holder has reported. A root file that the leader cannot read is retried, and never leaves
  the decision to the copies. Two kinds of copy have no say in an agreement: one that cannot be read, and one that is shorter than a
  marked copy while its own disk has no marker.
- **Default deny.** `Worker.holdings` has only verified copies, and the planner and `Readers` see nothing else. The *names* of unverified files
  still enter the table of an unlisted shard, or a shard with an unreadable file would look complete.
- **The worker checks too.** A task carries a digest of the expected fingerprints, or else the leader's change times and the manifest's
  fingerprints. A load or a profile verifies them first, and checks the file's identity afterwards. That identity has the change
  time and, in a data directory, the inode. Cached rows are keyed by it. So no order of reports and parts can count a stale row.
- **The root** is the configured path with the leader's change times. Inodes are not compared between machines, because those of
  some network mounts differ. A worker in that path hashes nothing unless a manifest has fingerprints, or the leader finds other times and asks.
- **Waiting.** A plan waits 5 s for all verdicts, and up to 120 s for a file's first verified copy. A later verdict acts like a late inventory.
  One condition remains at the close of a round: where agreement is the authority, no connected holder of an agreed file may be outstanding. A read that makes
  no progress for 10 s counts as failed until it returns, and another thread takes the remaining files.
- **Changes.** A table stores the authorities of its unlisted files and the change times of the others. If one changes, the retrain starts from its
  beginning, because the encoding, the features and the gate's sums may come from the withdrawn copy. Verdicts last for one retrain. A leader
  keeps only its own hashes, by whole identity, and the workers' last reports, by digest.
- **The leader hashes at most 32 GiB** for a window. Cached hashes count towards that, or a window that trained would fail after a failover.

`tests/nodes/coordinator/test_changing_copies.py` changes, truncates, deletes and repairs copies at seeded times, on real processes.

## Cost

Eight Parquet files of 128 MB with 400 features, evicted from the page cache. One replica and two workers shared four cores of a
machine with a load average near 90, so differences below 0.5 s are noise. Seconds from submission to publication, in three runs:

| Storage | Manifest | 0.3.0 | Now |
|---|---|---|---|
| Shared | No | 2.1 to 2.2 | 1.5 to 1.9 |
| Shared | Yes | 1.7 to 2.0 | 1.7 to 2.4 |
| Two copies of each file | No | 2.3 to 2.8 | 2.8 to 3.8 |
| Two copies of each file | Yes | 1.8 to 2.4 | 2.5 to 3.9 |

One thread hashed the 1.03 GB in 0.34 to 0.39 s, with 0.23 to 0.28 CPU s. `manifest --write` took 0.66 s instead of 0.37 s.

**Projection, not measured,** for 800 workers with 3.3 GB each, disks that read 1.1 GB/s, and a limit of 600 s:

| Case | Added time |
|---|---|
| Shared storage without a manifest | None |
| Shared storage with a manifest | Up to 3 s for a second read. Each reader of a divided file hashes all of it |
| Two copies of each file, with a manifest | 6 s before the plan |
| The same for a worker that has restarted, with a window of 24 hours | 144 s, of which a retrain waits 5 s if other workers have its files |
| Copies without a manifest | Refused: the leader would hash 2.6 TB, for 15 minutes at the rate above |
| `manifest --write` on one machine | It reads the same 2.6 TB, so the pipeline's tasks should supply the hashes |

## Limits

- Where agreement is the authority, a sole connected holder is its own. Nothing can show that its copy is stale.
  A worker lists its disk every 5 s, so a retrain that ends within 5 s of a replacement may have the earlier file's rows.
- A disk that returns other bytes after a file was hashed, with the same change time, is noticed only by a repeated read or by a second reader.
- A change of a root file's permissions or links also alters its change time, and restarts a running retrain.
- Change times are not part of the retrain id, because they differ between the replicas' copies of a root. So after a replacement that
  keeps the size and the modification time, a finished retrain is repeated only with a new manifest.

[Shard registrations](shard-registrations.md) have since replaced the agreement among copies.

Copies are now [verified while they load](verify-while-loading.md).
