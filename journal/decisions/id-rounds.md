# Id rounds on the cluster

## The problem

A dense request has a few kilobytes. With 16 million ids a point has 64 MB, the vocabulary 128 MB, and a site's answer 66 to 260 MB.
Admission, coverage, backups, failover and the gate had to stay one piece of code.

## Decisions

**One machine, two optimizers.** `RoundOptimizer` has a dense and an id implementation. An id state contains a dense
`OptimizerState`, so the gate and the summaries read both alike.

**The round that counts the ids is an ordinary committed round.** The first plan was an uncommitted round like the profile round,
repeated for late files. Committing it needs no code of its own, lets a new leader resume after it, and gives one rule: if the
included splits differ from the parent's, count again. An exclusion alone would not need that, and pays one round for the simplicity.

**Vectors are pulled.** Reference Hessians are pushed, so a hub tracks what each client holds. A new leader does not know that, and
would send 200 MB again on every subscribed path. A request now names digests, and the client asks one path for the missing ones. That costs
one round trip in each round, and no state in the hub. Messages above 4 MiB use chunks of 128 KiB; that gain was not measured by itself.

**The record has one total, not each site's sum.** Four sums would be four times the bytes. The price is that P5 starts from the
total, which is [rounded once](../bugs/optimizer/id-step-depends-on-grouping.md), whatever the grouping. The fault checker compares the total with
the parts that it saw on the wire.

**Timeouts** (replaced by [pulled transfers](pulled-transfers.md)). A worker's reports queue behind its own upload, and a site's behind its relay's. Interleaving messages would need a
new framing. Instead a request has `transfer_seconds`, from its new bytes at 25 MB/s. A relay waits for a share of that before it sends a
partial sum, because five workers' sum is nearly as long as 25 workers'. The cost: at 16 million ids a paused worker is backed up
after about 6 s instead of 1 s, and after about 30 s in the round that first sends the vocabulary. A disconnection is seen at once.

**Omitted id fields in the gate.** Letting them add 0 would have made the model in service look as bad as a candidate that forgot
`--ids`. They are now corrections, computed when the rows load. The test compares the gate's loss with `Model.compute_margins`.

**Streaming.** The first worker step kept every chunk of a part, whatever the memory limit. With one batch for each streamed chunk,
the first round of 4M rows with 4.7M ids took 34 s under a 400 MB limit, since each batch passes over the vocabulary. Batches of a
quarter of the limit gave 24 s, and 15 to 25 s for later rounds, under 600 MB. In memory the whole training took 32 s. Streaming works, but is slow.

## Measurements

One run each, over loopback TLS, with all processes on the same three cores, at 16 million ids. They precede the sampled coarse Hessian.

| Node | Round | CPU seconds | Peak memory |
|---|---|---|---|
| Leader, 4 full answers, one replica (`benchmarks.id_cluster`) | Counting the ids | 6.4 warm, 13.6 cold | 2.8 GB |
| | With a coarse Hessian | 3.6 to 6.2 | |
| | Plain | 1.4 to 3.2 | |
| Relay, 25 scripted workers with a third of the ids each (`benchmarks.id_relay`) | With the vocabulary | 9.5 | 1.65 GB |
| | Plain | 3.3 to 4.6 | |

A projection for 20 rounds: about 60 s of the leader and 100 s of one relay, partly overlapped, before any worker computes.
The relay's fan-out of 1.6 GB a round is the largest term, and needs about 5 Gbit/s. Two relays in a site halve it.

Not built: sending a worker only its own ids, and steps rounded to 16 bits and sent as differences. Each needs memory in the
worker and a fallback for backups.

`python -m tests.faults.long_run --ids --replicas 3 --workers shards --clusters 10 --only 0` passed with 45 faults, 74 retrains and 8 leader
changes. The largest step error beyond float32's rounding was 1.5e-15, and the largest gap 3.3e-8. An earlier run failed only because
the checker read a field that had been renamed. The rest of the schedule was not run.

## Wrong guesses

- The checker's first version ignored a `LookupError` in its check of the sums, to skip lost blobs. A renamed field then disabled the check silently.
- The checker cannot recompute the Cholesky factor to 1e-9, because the penalty's Gram matrix is summed from float32 entries. It checks
  the stored factor to 1e-5, takes the hierarchy and the pivots as stored, and recomputes the gradient and the step to 1e-9. The audit replays all of them bit for bit.
