# Journal

Each entry records one decision as of its date, with the options that were tried. An entry that a later one has changed says so
in its first line. The [manual](../README.md#documentation) describes the present product.

## Scheduling

- [A work queue and backups instead of rebalancing](scheduler.md)
- [The new scheduler under faults, with real processes](scheduler-fault-runs.md)
- [The queue and backups on 24 and 200 machines](scheduler-on-real-machines.md)
- [The queue and backups on 800 machines](eight-hundred-machines.md)
- [Loading before the plan](preloading.md)
- [Files whose only reader is slow](slow-readers.md)
- [The livelock of rebalancing](rebalancing-livelock.md)
- [Coverage and exclusion with splits](coverage.md)
- [Delayed and partial retrains](delayed-and-partial-retrains.md)
- [Splits, and the formats that the optimizer, the pool and named models share](splits.md)

## The optimizer

- [Rebuilding the optimizer around one argument](optimizer-rebuild.md)
- [Which of the optimizer's rules save rounds](optimizer-ablation.md)
- [Three warm rounds instead of four](three-warm-rounds.md)
- [Carrying the reference across constant columns](constant-columns.md)
- [Columns that cancel](dependent-columns.md)
- [Standard errors of categories](standard-errors.md)

## Kernels and loading

- [The gradient pass and the memory layout](gradient-kernel.md)
- [A fused kernel for the float32 Hessian](hessian-kernel.md)
- [Compiling the kernels: Numba, with a cache of the machine code](kernel-compilation.md)
- [Storing any column in float32](storage-precision.md)
- [A page decoder of our own](parquet-decoder.md)
- [Loading a shard](loading.md)
- [Loading splits](split-loading.md)
- [A cache of splits within a memory limit](split-cache.md)
- [Scans, backups and the memory limit](memory-accounting.md)
- [Memory after a takeover, and splits that have begun](memory-after-a-takeover.md)

## Snapshots and files

- [Catalogs, and the check before publication](catalogs.md)
- [Comparing the copies of a file](copies.md)
- [Databricks' commit markers](commit-markers.md)
- [The S3 client, and listings](object-store-client.md)
- [Reading files from an object store](object-store-reads.md)
- [The CPU time of a remote load](object-store-cpu-time.md)
- [Reading tables as other programs write them](table-reading.md)
- [CSV dialects](csv-dialects.md)
- [A generator that 800 machines can run in place](synthetic-data.md)

## Models and scoring

- [A verdict belongs to a snapshot](verdicts.md)
- [Unfit hours in `train`, and units from labels](train-windows.md)
- [The release gate](release-gate.md)
- [Missing values and categorical columns](encoding.md)
- [One meaning for a cell](cell-meaning.md)
- [Scoring large files](file-scoring.md)
- [Exports that score the same](model-export.md)
- [Named models and candidates](named-models.md)
- [The penalty sweep and held-out metrics](penalty-sweep.md)
- [The estimator in the calling process](in-process-estimator.md)

## The leader

- [The leader loop](leader-loop.md)
- [The leader's own cost with many workers and files](leader-scale.md)
- [The retrain queue and its storage](retrain-queue.md)
- [Firing the schedule exactly once](schedule.md)
- [Writes that arrive late](delayed-writes.md)
- [Leader election](leader-election.md)
- [The exchanges of a failover](failover-exchanges.md)

## Storage and recovery

- [The version log: a hash chain in files, with one key in the store](version-log.md)
- [Replicating and collecting blobs](archive-replication.md)
- [The store: current reads, unknown outcomes and growth](store-interface.md)
- [Recovery of a replica's etcd member](replica-recovery.md)
- [The rule for starting without a quorum](start-rule.md)
- [The audit: telling a missing file from a lagging replica](audit.md)
- [Keeping release 0.1.0's records auditable](frozen-version-1.md)
- [Format version 3: what release 0.2.0 must refuse](format-version-3.md)
- [Replicas with different releases](mixed-releases.md)

## Transport

- [Standby paths to the leader](standby-paths.md)
- [Detecting dead peers without dropping live ones](liveness.md)
- [The hub's cost per round](hub-throughput.md)
- [When a relay sends its batch](relay-batching.md)
- [Names, reports and references on a pool's connections](pool-transport.md)
- [Worker and relay credentials](credentials.md)

## Operation

- [Metrics, alerts and the dashboard](monitoring.md)
- [A status that tells the truth](on-call-status.md)
- [Background tasks that end unnoticed](background-tasks.md)
- [How a local cluster starts and stops its processes](local-cluster.md)
- [Start-up and shutdown of `train`](command-start-up.md)
- [`train` against its roofline](train-roofline.md)

## Measurements and reviews

- [The baseline commit](baseline.md)
- [Two billion rows on 800 machines](full-scale-run.md)
- [1,000 workers across four sites](wide-area-latency.md)
- [Faults on separate machines](deployment-faults.md)
- [A pool of 1,000 workers on one machine](pool-on-one-machine.md)
- [100 consecutive hours on 1,000 workers](consecutive-hours.md)
- [Comparing fairly with other libraries](peer-comparison.md)
- [The fault harness](fault-harness.md)
- [What the fault suite found](fault-findings.md)
- [Intermittent test failures](intermittent-failures.md)
- [An independent check of the promises](independent-check.md)
- [The second independent check](independent-check-2.md)
- [The third independent check](independent-check-3.md)
- [Other inputs of each kind](other-inputs-check.md)
- [First-use review](first-use-review.md)
- [What the code assumes about its libraries](library-assumptions.md)
- [Structure review](structure-review.md)

## Superseded

- [Assigning splits to a pool](assignment.md)
- [Rebalancing by progress](rebalancing.md)
- [The worker pool on 24 machines](pool-on-real-machines.md)
- [Stragglers: anchors, and when to wait](stragglers.md)
- [Knowing a snapshot without opening it](snapshot-survey.md)
- [The coordinator's time for a round](coordinator-round.md)
- [One-exchange determinantal steps](one-exchange-steps.md)
- [The reference Hessian, and when to pool](reference-hessian.md)
- [Verifying convergence without a pooled round](verified-convergence.md)
- [Recomputing only the rows whose curvature changed](incremental-hessian.md)
