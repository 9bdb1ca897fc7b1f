# Splits, and the formats that the optimizer, the pool and named models share

Moves, the single contribution and the append-only table are superseded by [scheduler.md](scheduler.md).

## Problem

In 0.1.0 a shard was a worker. Its name keyed the sums, the stragglers' history, the credentials and the worker's own part
of the reference. A dead or slow worker therefore cost coverage or time, however many machines could read its files.

## Options

| Option | Verdict |
|---|---|
| Keep shards, and add more standbys | Doubles the machines, and balances nothing |
| One contribution for each split | Any split can move at any time, but 20,000 files make 20,000 vectors in each round and record, and a split's Hessian is too small a sample for its determinant |
| One contribution for each worker, naming its allocation (chosen) | Messages grow with the workers. A contribution is void once one of its splits has moved |

## Consequences

- A split's readers are the workers that listed its file. That one rule covers object stores, replicated disks, standbys
  and single disks.
- The optimizer knows only split indices and sites. Sums that miss a split stay pending, and whoever next holds that split
  evaluates the missed points. So moving a split needs no state transfer.
- The split table is an archive blob with append-only indices. Nothing for each file goes into etcd or into a request.
- Coverage has an exact denominator or an upper bound, never an estimate from other shards.
- Decay in a window is applied at evaluation, so a cached split stays valid as it ages, and serves every named model.
- Features are sorted by name on the wire, so that files with other column orders agree.
- Records, checkpoints and references have format version 2. Version 1 is replayed by frozen code
  (`frozen-version-1.md`); a version 1 checkpoint gives a warm start without a reference.

## Wrong guesses

- That an epoch and a round number identify a request. Two attempts of one retrain in one epoch had equal tags and other
  allocations, so a late answer was counted for the wrong splits. The tag now has the attempt.
- That a worker's finishing time can be projected from its progress. See `rebalancing.md`.
