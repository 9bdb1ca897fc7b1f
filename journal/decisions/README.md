# Decisions

## Scheduling

- [A work queue and backups instead of rebalancing](scheduler.md)
- [Loading before the plan](preloading.md)
- [Files whose only reader is slow](slow-readers.md)
- [The livelock of rebalancing](rebalancing-livelock.md)
- [Coverage and exclusion with splits](coverage.md)
- [Delayed and partial retrains](delayed-and-partial-retrains.md)
- [Splits, and the formats that the optimizer, the pool and named models share](splits.md)
- [Handovers within a round](elastic-pool.md)

## The optimizer

- [Rebuilding the optimizer around one argument](optimizer-rebuild.md)
- [Three warm rounds instead of four](three-warm-rounds.md)
- [Carrying the reference across constant columns](constant-columns.md)
- [Columns that cancel](dependent-columns.md)
- [Standard errors of categories](standard-errors.md)
- [Summaries of splits that do not fit](split-summaries.md)
- [The release gate on summaries](gate-on-summaries.md)
- [A row group was read once for each of its chunks](sliced-row-groups.md)

## Id models

- [Ids are 64-bit keys in a vocabulary](id-keys.md)
- [A model records that a column held only integer ids](integer-ids.md)
- [The optimizer of id models](id-optimizer.md)
- [Id rounds on the cluster](id-rounds.md)
- [Storing and serving id models](id-storage.md)
- [The gate rejected healthy id models, and published null id columns](id-gate.md)
- [The metrics of the model in service](served-metrics.md)
- [Labels that arrive late](late-labels.md)
- [Loading and scoring ids faster](id-speed.md)
- [Id rounds waited for the GIL, and profiles sorted every column](id-gil-handoffs.md)

## Kernels and loading

- [The gradient pass and the memory layout](gradient-kernel.md)
- [A full-size worker's CPU time, against `74d3306`](dense-worker-profile.md)
- [A fused kernel for the float32 Hessian](hessian-kernel.md)
- [Compiling the kernels: Numba, with a cache of the machine code](kernel-compilation.md)
- [Storing any column in float32](storage-precision.md)
- [A page decoder of our own](parquet-decoder.md)
- [Nulls, Zstandard and vectors in the page decoder](typed-pages.md)
- [Cells of 1, 2 and 4 bytes](narrow-cells.md)
- [Loading a shard](loading.md)
- [Small Parquet files are read as one](small-files.md)
- [Scoring with the readers of training](scoring-readers.md)
- [Loading splits](split-loading.md)
- [A cache of splits within a memory limit](split-cache.md)
- [Scans, backups and the memory limit](memory-accounting.md)
- [Memory after a takeover, and splits that have begun](memory-after-a-takeover.md)
- [Concurrent retrains share one read](shared-reads.md)

## Snapshots and files

- [Verifying the copies of a file](copies.md)
- [Click rates as labels](click-rates.md)
- [Struct fields, added columns and suffixless parts](ordinary-exports.md)
- [Partitions without their own marker](partitions-without-markers.md)
- [GCS and Azure on emulators](gcs-and-azure.md)
- [Databricks' commit markers](commit-markers.md)
- [The S3 client, and listings](object-store-client.md)
- [Throttling, deadlines and credentials](store-throttling.md)
- [Reading files from an object store](object-store-reads.md)
- [The CPU time of a remote load](object-store-cpu-time.md)
- [Reading tables as other programs write them](table-reading.md)
- [CSV dialects](csv-dialects.md)
- [A generator that 800 machines can run in place](synthetic-data.md)
- [A pattern gives each snapshot name one logical time](snapshot-patterns.md)
- [Sealing a snapshot once](sealed-manifest.md)
- [Stating the time of a recurring name](stated-times.md)
- [Sealed shards and arrays of holders](holders.md)
- [Metadata that lists a directory's current files](table-metadata.md)
- [Reading Delta Lake and Iceberg tables](table-logs.md)
- [S3 settings come from the AWS SDK's configuration](s3-settings.md)
- [An unproven point and paired backslashes need an option](csv-ambiguities.md)
- [Verifying while loading](verify-while-loading.md)
- [The row filter](row-filter.md)

## Models and scoring

- [A verdict belongs to a snapshot](verdicts.md)
- [Unfit hours in `train`, and units from labels](train-windows.md)
- [The release gate](release-gate.md)
- [Missing values and categorical columns](encoding.md)
- [Parts of a file keep its row groups whole](whole-row-groups.md)
- [A warm hour loads with the previous encoding, and checks it](encoding-reuse.md)
- [`train --warm-start` takes a coarse Hessian first](warm-start-without-a-reference.md)
- [One meaning for a cell](cell-meaning.md)
- [Scoring large files](file-scoring.md)
- [Scoring short, wide frames](frame-scoring.md)
- [Evaluation by segment and against a baseline](segment-evaluation.md)
- [Backtests](backtest.md)
- [Exports that score the same](model-export.md)
- [Named models and candidates](named-models.md)
- [The penalty sweep and held-out metrics](penalty-sweep.md)
- [The estimator in the calling process](in-process-estimator.md)
- [The gate's inputs are stored in each version's entry](gate-inputs-in-entries.md)
- [The gate scores the model in service exactly](gate-exact-comparison.md)
- [The gate checks each segment's clicks](gate-segments.md)
- [A column that turns into one new value](gate-default-values.md)
- [Snapshots that contradict each other](gate-contradictions.md)
- [Faults that a second change excused](gate-combined-faults.md)
- [The gate compares both models within the accepted ranges](gate-accepted-ranges.md)
- [Small hours of click rates and of ids](gate-small-hours.md)
- [A categorical column has a stored type](category-types.md)
- [A missing number is replaced by its column's origin](column-origins.md)
- [A vector's shape comes from its container, and its type from itself](vector-shapes.md)

## The leader

- [The leader loop](leader-loop.md)
- [The leader's own cost with many workers and files](leader-scale.md)
- [Firing the schedule exactly once](schedule.md)
- [Writes that arrive late](delayed-writes.md)
- [Leader election](leader-election.md)
- [The exchanges of a failover](failover-exchanges.md)
- [One state machine for requests, schedules and publications](control-state-machine.md)
- [One rule orders all writes](write-order.md)
- [The leader's cost with a long window or many new files](leader-cost.md)
- [A lost site, a lost mount and stalled relays](lost-site.md)

## Storage and recovery

- [The version log: a hash chain in files, with one key in the store](version-log.md)
- [Replicating and collecting blobs](archive-replication.md)
- [The store: current reads, unknown outcomes and growth](store-interface.md)
- [Recovery of a replica's etcd member](replica-recovery.md)
- [The rule for starting without a quorum](start-rule.md)
- [The audit: telling a missing file from a lagging replica](audit.md)
- [Keeping release 0.1.0's records auditable](frozen-version-1.md)
- [Format version 3](format-version-3.md)
- [The control state is stored under the archive's head](documents-under-the-head.md)
- [Cluster identity and proven backups](cluster-identity.md)
- [Only a command creates a history](explicit-bootstrap.md)
- [DNS outages, and readers that use up the descriptors](dns-outages-and-descriptors.md)
- [One importer for the state of earlier releases](state-importer.md)
- [Evicting a silent replica](eviction.md)
- [Catching up with a year of entries](bulk-catch-up.md)
- [Changing the set of replicas](replica-set-changes.md)

## Transport

- [Receivers pull long messages](pulled-transfers.md)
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
- [10,000 readers](many-readers.md)
- [Reads without a quorum, and the client's cache](reads-without-a-quorum.md)
- [Rotation and upgrades one node at a time, and the Helm chart](rolling-changes.md)
- [A cluster runs one release at a time](one-release-at-a-time.md)

## The code

- [The source layout, and one meaning for each term](source-layout.md)

## Other

- [Priority, pauses and deletion with 100 models](many-model-commands.md)
- [Concurrent retrains and row filters under faults](concurrent-faults.md)

## Superseded

- [Assigning splits to a pool](assignment.md)
- [Rebalancing by progress](rebalancing.md)
- [Stragglers: anchors, and when to wait](stragglers.md)
- [Knowing a snapshot without opening it](snapshot-survey.md)
- [The coordinator's time for a round](coordinator-round.md)
- [One-exchange determinantal steps](one-exchange-steps.md)
- [The reference Hessian, and when to pool](reference-hessian.md)
- [Verifying convergence without a pooled round](verified-convergence.md)
- [Recomputing only the rows whose curvature changed](incremental-hessian.md)
- [The retrain queue and its storage](retrain-queue.md)
- [Catalogs, and the check before publication](catalogs.md)
- [One authority for each shard's files](shard-registrations.md)
- [Replicas with different releases](mixed-releases.md)
