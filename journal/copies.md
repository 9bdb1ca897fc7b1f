# Comparing the copies of a file

## Problem

A copy was identified by its path and size. A stale one of the same size was trained on unless two workers happened to load
the same split. A manifest did not help a worker with part of a directory shard, because its one fingerprint covers the whole
shard, and it applied only to a window's newest snapshot. And if a correction kept the files' sizes and times, workers hashed
the new files and trained on the old cached rows. In that case the two sets of rows are an objective gap of 0.64 apart.

## Design

- A worker with its own disk fingerprints all its copies beside the loads, and sends a `FingerprintReport`. A snapshot that the
  leader already has is named by digest. 50 files take 3.6 kB. Nothing is stored: a new leader is sent everything again.
- `SnapshotComparison` compares a shard again only when a report on it changes. The references are the manifest and then the
  leader's copy, which is read only after a conflict, or if another worker reads the leader's storage. It is also read for a
  pool's copy that has no second one: with the other holder and the leader killed, a stale copy gave a gap of 7.3e-6. Reading it
  always would put 20,000 files on one machine: 28 s, projected from 1.4 ms each.
- Any change of a verdict builds that snapshot's table again. Doing so only for counted copies is not enough, because files are
  packed by their holders. Verdicts outlive the retrain, so a stale copy restarts the optimizer once, not every hour.
- Whether a round is the last is known only after it has closed, so every close waits. An uncounted holder is awaited for
  the minor timeout (10 s), once in a retrain, and then the leader's copies take the place of its own. The first version waited
  1 s and then trusted the counted copy: on an overloaded machine a test published a stale one, with a gap of 9.4e-3.
  A counted copy with something to compare it with is awaited while its worker is in
  contact, up to the straggler timeout; otherwise the round is opened again.
- In shared storage without a manifest nothing is hashed: a worker records each file's inode and change time. When a new manifest
  arrives, it drops the rows of the files for which those, or their earlier fingerprints, have changed. That precedes the
  inventory, because a reload after a part was counted would look like two workers with different rows. With a manifest, each
  worker hashes only the files that it is allocated.
- An old manifest's shard fingerprint is computed by every holder of the whole shard, or in shared storage by the reader of the
  shard's first file. It keeps its old cost. Per-file fingerprints are only in `_manifest.json`, because a sent manifest is stored.

The fingerprints are not part of the inventory, because a second inventory makes the leader send the whole allocation again.

## Cost

Parquet files with 400 float32 features, evicted from the page cache; three runs each on a shared machine with a fast disk. The
large files have four row groups, and the small ones one. Bytes are those read from the device, as a share of the files.

| Method | 50 x 131 MB: CPU s | Bytes | 8 x 34 MB: CPU s | Bytes |
|---|---|---|---|---|
| The shard fingerprint | 0.29 to 0.34 | 5.04% | 0.21 to 0.24 | 100% |
| Footer parsed by Arrow, label, 64 pages; 8 threads | 0.49 to 0.59 | 0.33% | 0.05 to 0.09 | 0.98% |
| The same with 400 pages, one for each column | 0.71 to 1.48 | 1.38% | 0.15 to 0.18 | 5.07% |
| Footer parsed by Arrow, 64 pages; 1 thread | 0.32 to 0.54 | 0.33% | 0.04 to 0.08 | 0.98% |
| Footer searched for the label; 8 threads | 0.24 to 0.39 | 0.33% | 0.05 to 0.06 | 0.97% |
| **Footer searched for the label; 1 thread** | 0.064 to 0.071 | 0.33% | 0.008 to 0.010 | 0.97% |

Two guesses were wrong. The bytes were expected to dominate, but parsing the footer took 4 of 6 ms for each file. And threads,
meant to hide the latency of small reads behind the loads' large ones, quadrupled the CPU time; `posix_fadvise` overlaps a file's
reads without them. The latency on a saturated disk was not measured.

At the leader, 800 reports on 20,000 new files with two copies each take 0.31 to 0.33 CPU s, while the workers load.

## Limits

Samples can miss changed features in a large Parquet file whose footer is unchanged. A page for each column would catch every
rewritten column, but exceeds 0.1 CPU s and 3% of the bytes. CSV and Arrow files are hashed whole, so that their labels are
covered. A counted copy whose fingerprint cannot be read delays its round until a later listing reads it.
[The third check](independent-check-3.md) found further sequences that counted a stale copy.
