# Journal

Each entry records one decision as of its date, with the options that were tried, or one [bug](#bugs), with its cause, its fix and
its test. A decision that a later decision has changed says so in its first line, but one that a fix has changed may not.
The [manual](../README.md#documentation) describes the present product.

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
- [Handovers within a round](elastic-pool.md)

## The optimizer

- [Rebuilding the optimizer around one argument](optimizer-rebuild.md)
- [Which of the optimizer's rules save rounds](optimizer-ablation.md)
- [Three warm rounds instead of four](three-warm-rounds.md)
- [Carrying the reference across constant columns](constant-columns.md)
- [Columns that cancel](dependent-columns.md)
- [Standard errors of categories](standard-errors.md)
- [Summaries of splits that do not fit](split-summaries.md)
- [The release gate on summaries](gate-on-summaries.md)
- [A row group was read once for each of its chunks](sliced-row-groups.md)

## Id models

- [Ids are 64-bit keys in a vocabulary](id-keys.md)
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
- [Verifying the copies of a file](copies.md)
- [Click rates as labels](click-rates.md)
- [Struct fields, added columns and suffixless parts](ordinary-exports.md)
- [Partitions without their own marker](partitions-without-markers.md)
- [GCS and Azure on emulators](gcs-and-azure.md)
- [Databricks' commit markers](commit-markers.md)
- [The S3 client, and listings](object-store-client.md)
- [Reading files from an object store](object-store-reads.md)
- [The CPU time of a remote load](object-store-cpu-time.md)
- [Reading tables as other programs write them](table-reading.md)
- [CSV dialects](csv-dialects.md)
- [A generator that 800 machines can run in place](synthetic-data.md)
- [A pattern gives each snapshot name one logical time](snapshot-patterns.md)
- [One authority for each shard's files](shard-registrations.md)
- [Metadata that lists a directory's current files](table-metadata.md)
- [Reading Delta Lake and Iceberg tables](table-logs.md)
- [S3 settings come from the AWS SDK's configuration](s3-settings.md)
- [An unproven point and paired backslashes need an option](csv-ambiguities.md)
- [Verifying while loading](verify-while-loading.md)

## Models and scoring

- [A verdict belongs to a snapshot](verdicts.md)
- [Unfit hours in `train`, and units from labels](train-windows.md)
- [The release gate](release-gate.md)
- [Missing values and categorical columns](encoding.md)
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
- [Replicas with different releases](mixed-releases.md)
- [The control state is stored under the archive's head](documents-under-the-head.md)
- [Cluster identity and proven backups](cluster-identity.md)
- [One importer for the state of earlier releases](state-importer.md)
- [Evicting a silent replica](eviction.md)
- [Catching up with a year of entries](bulk-catch-up.md)
- [Changing the set of replicas](replica-set-changes.md)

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
- [10,000 readers](many-readers.md)
- [Reads without a quorum, and the client's cache](reads-without-a-quorum.md)
- [Rotation and upgrades one node at a time, and the Helm chart](rolling-changes.md)

## Measurements and reviews

- [The baseline commit](baseline.md)
- [Two billion rows on 800 machines](full-scale-run.md)
- [One read of 2 billion rows on 120 machines](single-read-on-120-machines.md)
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

## Bugs

### Consensus and recovery

- [Suspected faults of the archive, tried on processes](archive-leads.md)
- [An unconfirmed copy of etcd's database kept an intact cluster unavailable](copied-database-blocks-restart.md)
- [A database on which etcd hangs kept every replica at 503](corrupt-database-hangs-start-and-blocks-all.md)
- [A corrupt database on a nearly full disk kept every replica at 503](corrupt-database-on-small-disk-blocks-all.md)
- [A member that applied no entries was never replaced](corrupt-etcd-index-keeps-two-replicas-unready.md)
- [A restarted replica discarded its good disk for a corrupt one](corrupt-etcd-value-spreads-to-restarted-replica.md)
- [A disk that is lost while another replica rejoins stops the cluster](disk-loss-during-rejoin-stops-cluster.md)
- [One flipped bit in etcd's database elected two leaders (partly open)](diverged-etcd-revision-elects-two-leaders.md)
- [An emptied replica can copy a history that precedes a restore](empty-replica-copies-other-history.md)
- [After two etcd members crashed, a paused replica copied a corrupt database and outvoted the intact one](etcd-crash-lets-paused-replica-outvote.md)
- [A record lost on one disk undid a confirmed write](etcd-record-lost-on-one-disk-undoes-confirmed-write.md)
- [Any failed start of etcd marked a healthy disk as defective](failed-etcd-start-marks-disk-defective.md)
- [A forced recovery cancelled a resubmitted retrain](forced-recovery-cancels-resubmission.md)
- [A forced recovery ended the resubmission of a rejected hour](forced-recovery-ends-resubmission-after-rejection.md)
- [After a forced recovery, a published retrain's first id answers `failed`](forced-recovery-fails-published-alias.md)
- [After a forced recovery, a rejected retrain's first id answered `failed`](forced-recovery-fails-rejected-alias.md)
- [A forced recovery ran a cancelled retrain while a due retrain waited](forced-recovery-ignores-copy-while-schedule-waits.md)
- [A forced recovery discarded the archive's newer sampling rates and verdicts](forced-recovery-ignores-newer-rates.md)
- [A forced recovery published a cancelled retrain](forced-recovery-publishes-cancelled-retrain.md)
- [A single replica with a full disk was ready until a write failed](full-disk-is-ready-until-write-fails.md)
- [One full disk blocked the restart of all replicas](full-disk-of-one-replica-blocks-restart-of-all.md)
- [A leader that was cut off from a site kept its lease if the sites' shards had the same names](handover-ignores-site-with-same-shard-names.md)
- [Two near replicas resigned to each other, and no retrain finished](handover-loop-stops-publication.md)
- [A handover can go to a replica with more workers but fewer rows](handover-prefers-workers-to-rows.md)
- [A lagging replica copied a corrupt database, and the two outvoted the intact one (partly open)](lagging-replica-copies-corrupt-database-and-outvotes.md)
- [One moved replica kept the other two unready](moved-replica-keeps-majority-unready.md)
- [Replicas that move while all are stopped never form a quorum (open)](moved-replicas-never-form-quorum.md)
- [Nearly full disks failed a retrain of the usual size (partly open)](nearly-full-disks-fail-ordinary-retrain.md)
- [A record that fitted on no disk kept every replica unready](oversized-record-keeps-all-replicas-unready.md)
- [A paused replica copied a corrupt database, and the two outvoted the intact one](paused-replica-copies-corrupt-database-and-outvotes.md)
- [An emptied replica's recovery grew with the history (partly open)](recovery-grows-with-history.md)
- [A damaged entry was repaired from another history](repair-takes-entry-of-other-history.md)
- [`replica replace --address` failed with `tls = false`](replica-replace-forces-https.md)
- [`replica replace --address` keeps `etcd_listen_url`](replica-replace-keeps-etcd-listen-url.md)
- [A former machine took its replica's name back](retired-machine-displaces-moved-replica.md)
- [A moved replica's former machine reported in its place](retired-machine-proves-old-disk-current.md)
- [A returning replica filled its disk and never recovered](returning-replica-never-frees-expired-records.md)
- [One replica counted twice in the archive's majority](reused-address-counts-replica-twice.md)
- [The stored state of a disk from before a restore replaced the current one](schedule-copy-of-other-history-wins.md)
- [A stale copy of the stored state won a recovery, and `status` advised publishing a bad model](stale-schedule-copy-replaces-newer.md)
- [Reports of starting replicas timed out, and a restart never finished](starting-replica-report-times-out-and-stalls-restart.md)
- [A starting replica reported an outdated log](starting-replica-reports-stale-log-and-loses-version.md)
- [Two stopped learners let two old disks of five lose a version](stopped-learners-let-two-old-disks-lose-versions.md)
- [Disks that were briefly full counted as corrupt](temporarily-full-disks-are-marked-defective.md)
- [A retrain that waits for disk space fills the disk that has room (partly open)](waiting-retrain-fills-healthy-disk.md)
- [The reader of etcd's log counted a member whose addition etcd rejected](rejected-etcd-member-is-counted.md)

### Backups, restores and the audit

- [The audit rejected lasso records of release 0.2.0](audit-rejects-lasso-of-previous-release.md)
- [The audit ignored the index of republished versions](audit-skips-republication-index.md)
- [The backup after an upgrade lacked the last rejection](backup-after-upgrade-lacks-rejection.md)
- [A backup inside the state directory hid the replicas](backup-copies-earlier-backup.md)
- [A backup that overlapped an expiry could not be restored](backup-during-expiry-cannot-be-restored.md)
- [A backup held a finished due time without its publication](backup-has-firing-without-its-publication.md)
- [A backup of candidates refused the minimum version](backup-of-candidates-refuses-minimum-version.md)
- [A backup of a stopped or cut-off replica succeeded without the newer versions](backup-of-stale-replica-succeeds.md)
- [A backup without records passed, and disabled the gate](backup-omits-records-and-disables-gate.md)
- [A backup takes the last failure from a stopped replica](backup-prefers-stopped-replica.md)
- [A backup without the list of replicas gave no notice](backup-without-replica-list-skips-staleness-check.md)
- [One corrupt record blocked the rebuild of every model](corrupt-record-blocks-rebuild.md)
- [A running replica never repaired its `state` file](corrupt-state-is-never-repaired.md)
- [One damaged entry on the last disk blocked the rebuild of every model](damaged-entry-blocks-rebuild.md)
- [The first write after a restore could get a 409](first-write-after-restore-is-refused.md)
- [One corrupt blob disabled the release gate](gate-passes-after-unreadable-checkpoint.md)
- [The history grew with the square of the number of models](history-grows-with-square-of-model-count.md)
- [An override is refused after a restore, or once its record has expired](rebuilt-record-refuses-override.md)
- [After a restore, a revert was ignored and a published due time fired again](restore-changes-revert-and-due-time.md)
- [After a restore, hour-23 replaces the newer hour-00](restore-forgets-name-cycle.md)
- [A restore forgot stated sampling rates, and a window then mixed rates](restore-forgets-sampling-rate.md)
- [A restore into one running replica stopped the others](restore-into-running-deployment.md)
- [After a restore, another model's label became a feature](restore-makes-label-a-feature.md)
- [`restore --skip-damaged` on only one replica gave it another history](restore-of-one-damaged-copy-diverges.md)
- [After a restore, the schedule published an hour whose retrain had been cancelled](restore-repeats-cancelled-scheduled-retrain.md)
- [After a restore, a repeated request runs its published follow-up again](restore-repeats-published-follow-up.md)
- [A restore resets the age limit of a paused schedule](restore-resets-age-limit-of-pause.md)
- [A restore resumed a paused schedule](restore-resumes-paused-schedule.md)
- [A restore resumed a schedule that release 0.1.0 had paused](restore-resumes-schedule-paused-by-0-1.md)
- [After a restore, a lost version's number named another model](restore-serves-other-model-under-lost-version.md)
- [A restored model counted as a revert](restored-model-counts-as-revert.md)
- [A restored override was shown as a revert](restored-override-is-shown-as-revert.md)
- [A restored replica briefly answered the configured schedule instead of the pause](restored-replica-answers-configured-schedule.md)
- [A preempted retrain ended every leader's term](resumed-retrain-depends-on-expired-blob.md)
- [After a restore, a revert deleted a stated sampling rate](revert-after-restore-forgets-sampling-rate.md)
- [`backup --skip-damaged` of several disks copied an abandoned history](salvage-takes-other-history.md)
- [A second restore lowered the published version](second-restore-lowers-published-version.md)
- [A second restore served another model under a version that readers had](second-restore-reuses-published-version.md)
- [After a restore with `--skip-damaged`, every later backup and audit failed](skipped-checkpoint-fails-every-later-backup.md)
- [Steps replayed only with the leader's BLAS](wide-lasso-step-fails-replay.md)

### Copies and manifests

- [Absent files of a manifest left the denominator](absent-manifest-files-leave-denominator.md)
- [One bad sector excluded a whole worker](bad-sector-in-unused-column-excludes-worker.md)
- [Rows counted twice after a compaction during a retrain](compaction-counts-rows-twice.md)
- [A copy with the root's times was taken for the root](copy-with-preserved-times.md)
- [A deleted file stayed in the cached table](deleted-file-stays-in-cached-table.md)
- [Files that were deleted during a retrain left its denominator](deletion-during-retrain-shrinks-denominator.md)
- [Rows that left an emptied or an exactly counted shard counted twice](emptied-shard-counts-rows-twice.md)
- [Two equal stale copies were trained on](equal-stale-copies.md)
- [A moved file counted twice if the leader had not seen its arrival](file-moved-to-late-shard-counts-twice.md)
- [Files that an outdated manifest lacked were dropped](file-outside-manifest-is-dropped.md)
- [One hour with a cross-site copy disabled a site's checks in later hours](former-copy-holder-disables-site-checks.md)
- [A growing copy of a 1% shard restarted the retrain](growing-copy-restarts-retrain.md)
- [A half-written first snapshot was published (partly open)](half-written-first-snapshot-is-published.md)
- [Of two copies with different sizes, the larger was trained on](larger-stale-copy-is-trained-on.md)
- [Late files beside a shard's fingerprint were dropped silently](late-files-beside-shard-fingerprint-are-dropped.md)
- [A local site root disabled the ETags of another site](local-site-root-disables-etag-identity.md)
- [`manifest` lists a schedule's marker as a shard](manifest-lists-marker-as-shard.md)
- [A file that moved between two listings counted twice, or not at all](moved-file-counts-twice-before-next-listing.md)
- [A repaired copy kept its shard invalid](repaired-standby-copy-keeps-shard-invalid.md)
- [With a manifest, a worker's restart stalled the round](restart-with-manifest-stalls-round.md)
- [With a manifest of row counts only, a stale copy with other file names failed the retrain](row-count-manifest-joins-two-listings.md)
- [A checksum file counted as rsync's, and rsync's `.gz` file did not](rsync-names-are-misclassified.md)
- [A change between a fingerprint's samples passed](sampled-fingerprint-misses-change.md)
- [A shard's worker trained on a file that a job had removed](shard-worker-trains-on-removed-file.md)
- [A site's manifest was ignored unless every site had one](site-manifest-is-ignored.md)
- [One slow disk with 1% of the rows blocked every round](slow-disk-blocks-every-round.md)
- [A shard worker's sole stale copy was trained on](sole-stale-copy-of-shard-worker.md)
- [A staging entry in a shard without files was missed](staging-in-shard-without-files-is-missed.md)
- [A rejected copy decided the categories](stale-copy-decides-encoding.md)
- [A stale copy whose files had other names passed the manifest](stale-copy-with-other-names-passes-manifest.md)
- [A truncated file in the root overrode the manifest](stale-root-file-overrides-manifest.md)
- [A throttled listing was taken for an empty one](throttled-listing-with-manifest-omits-files.md)
- [A throttled listing undid a revert](throttled-listing-with-manifest-undoes-revert.md)
- [`train` ignored the manifest](train-ignores-manifest.md)
- [A truncated copy set the coverage's denominator](truncated-copy-sets-coverage-denominator.md)

### Reading files

- [A CSV file that pandas and Spark write for different cells was read as pandas'](ambiguous-backslash-escapes.md)
- [Feather files of Arrow 0.17 with a list column were refused](arrow-v4-vector-column-is-refused.md)
- [Backslashes vanished from unquoted categories](backslash-is-removed-from-unquoted-category.md)
- [`\N` was read as 0 beside an escaped quote](backslash-null-marker-read-as-zero.md)
- [Shards named `base_2025` and `base_2026` were refused](bases-named-by-year-are-refused.md)
- [A categorical column of ids exceeded the memory limit, and was not refused (partly open)](categorical-column-of-ids-never-finishes.md)
- [A categorical element of a vector merged large identifiers](categorical-element-merges-large-identifiers.md)
- [Long texts and compressed lists exceeded the memory limit](compressed-list-batch-exceeds-memory-limit.md)
- [Only the first of concatenated Arrow streams was read](concatenated-arrow-streams-lose-rows.md)
- [Concatenated files were read as empty if the last one was](concatenation-ending-in-empty-file-loses-rows.md)
- [A configured marker was read as data](configured-marker-is-read-as-data.md)
- [A corrupt length in a compressed Arrow file made `train` wait without end](corrupt-arrow-buffer-length-hangs-train.md)
- [One flipped bit in an Arrow file ended every worker](corrupt-arrow-file-crashes-pool.md)
- [A corrupt file made a healthy one invalid](corrupt-sibling-fails-healthy-file.md)
- [A CSV part that was cut at the end of a line, or emptied in an object store, lost rows (partly open)](csv-part-cut-at-line-end.md)
- [The shard `base_20270101` was taken for Hive's](dated-base-directory-is-refused-as-hive.md)
- [The shard `delta_2027_01` was taken for Hive's](dated-delta-directory-is-refused-as-hive.md)
- [One column was read with two decimal separators](decimal-separator-differs-within-column.md)
- [A partition directory with a leading underscore was skipped](directory-with-leading-underscore-is-skipped.md)
- [One row with an empty region failed its snapshot](empty-region-fails-snapshot.md)
- [A shard without rows was refused for its columns](empty-shard-is-refused.md)
- [An empty CSV partition on S3 was refused](empty-spark-partition-on-s3-is-refused.md)
- [An escaped line break in the last column was refused](escaped-line-break-in-last-column-is-refused.md)
- [Escapes outside quotes stayed in categories](escaped-unquoted-category-keeps-backslashes.md)
- [An ambiguous cell in an excluded column got a CSV file refused](excluded-column-gets-csv-refused.md)
- [A default Feather file within the documented limit was refused](feather-within-documented-limit-is-refused.md)
- [Hive's replaced `base_N` directories were trained on](hive-acid-directories-double-rows.md)
- [Large integers were judged by another column's range](integer-check-uses-another-columns-range.md)
- [Integers beyond 2^53 were refused on a worker that had only a few of them](integer-range-depends-on-workers.md)
- [Large Parquet pages under a small memory limit slow every round (open)](large-parquet-pages-slow-every-round.md)
- [`.log` and small `.json` files with rows were skipped](log-and-json-files-with-rows-are-skipped.md)
- [A CSV file with a long name failed in the lookup of its checksums](long-csv-name-fails-checksum-lookup.md)
- [Decimals that share a float64 became one category](long-decimals-merge-into-one-category.md)
- [A long-tailed categorical column was refused](long-tail-category-is-refused.md)
- [JSON metadata with numbers was taken for a table](metadata-json-beside-data-is-refused.md)
- [Labels 0 and -1 passed in different splits](mixed-negative-labels-pass-across-row-groups.md)
- [An excluded list column of nulls made every file read every other](null-list-column-reads-every-sibling-file.md)
- [Many small, wide Parquet files exceeded the memory limit (partly open)](packed-parquet-files-exceed-memory-limit.md)
- [A partition with only `_quarantine` was refused](partition-with-only-quarantine-is-refused.md)
- [`train` refused a rare identifier as the float32 form of a frequent one](rare-float64-id-is-refused-as-float32.md)
- [Integers that float64 rounds passed unless their column was a plain int64](rounded-integers-pass-in-other-types.md)
- [A well-compressed Parquet file that was concatenated with itself lost half of its rows](self-concatenated-parquet-loses-rows.md)
- [Fractions with three decimals were refused beside -999](sentinel-makes-three-decimals-ambiguous.md)
- [Several Arrow files of one large batch exceeded the memory limit](several-arrow-files-exceed-memory-limit.md)
- [A short file made nanosecond timestamps invalid](small-file-refuses-timestamps.md)
- [A short last row group made nanosecond timestamps invalid](small-last-row-group-refuses-timestamps.md)
- [A standard CSV file was read with backslash escapes](standard-csv-is-read-with-escapes.md)
- [`45.300` was read as a fraction beside a column of decimal commas (partly open)](thousands-points-beside-decimal-commas.md)
- [`2.155` beside `546` was read as a fraction](thousands-points-in-comma-delimited-file.md)
- [An Arrow stream that was cut between batches was accepted](truncated-arrow-stream-loses-rows.md)
- [A CSV part that was truncated to nothing left the denominator](truncated-csv-part-is-skipped.md)
- [Remote Arrow batches, Parquet pages and lists with nulls exceeded the memory limit (open for remote files)](unmeasured-batches-exceed-memory-limit.md)
- [Impala's replaced `base_N` directories were trained on](unpadded-acid-directories-double-rows.md)
- [The vector columns `V` and `v` had to have one length](vector-names-differ-in-case.md)
- [Longer vectors were trained on and scored by position](vectors-of-another-length-are-accepted.md)
- [The categories `1.1` and `1.10` merged if they were in different files](version-strings-merge.md)
- [The number of workers decided whether `1.1` and `1.10` merged](worker-count-merges-categories-of-one-file.md)

### Scoring and exports

- [A decimal vector's categorical element got a wrong value](decimal-vector-element-gets-wrong-category.md)
- [The score of a vector of Python decimals depends on the other rows](decimal-vector-score-depends-on-batch.md)
- [Earlier releases score a model with inexact aliases differently](earlier-readers-ignore-inexact-aliases.md)
- [An empty file made `evaluate` require the weight column](empty-file-selects-weight-column.md)
- [Equal categories in two files became two](equal-categories-split-across-files.md)
- [The estimator ignored `coef_` and `intercept_`, and kept part of a failed fit](estimator-ignores-assigned-attributes.md)
- [`evaluate` dropped all weights if the first file had none](evaluate-drops-weights-of-later-files.md)
- [The exports take an `np.float32` in an object column for another id (partly open)](exports-match-float32-object-to-identifier.md)
- [The exports scored NaN for the exact text of a float16 from 1000](exports-score-exact-float16-text-as-nan.md)
- [The text of a float16 category scored as unseen](exports-score-float16-text-as-unseen.md)
- [The exports scored NaN for a float near a category](exports-score-nan-for-adjacent-float.md)
- [The exports scored NaN for a padded spelling of a category (partly open)](exports-score-nan-for-padded-spelling.md)
- [The exports scored a padded, rounded identifier as unseen](exports-score-padded-rounded-identifier-as-unseen.md)
- [The exports scored the training file's own categories as unseen](exports-score-training-categories-as-unseen.md)
- [The exports scored an unlisted spelling of a category as unseen](exports-score-unlisted-spelling-as-unseen.md)
- [A float16 vector beside Python integers is truncated](float16-vector-beside-integers-is-truncated.md)
- [A float32 category above 2^24 scored as unseen in a CSV file](float32-category-differs-in-csv.md)
- [One float32 file merged the integer ids of other files](float32-file-merges-integer-ids.md)
- [Two float64 values with one float32 text became one category](float64-values-share-a-float32-text.md)
- [A hard link made `predict` fail](hard-link-during-predict-fails-it.md)
- [`Model` scored the masked elements of a vector](masked-vector-element-is-scored.md)
- [`Model` read `1.520` as a fraction in a column of decimal commas](model-reads-thousands-separator-as-decimal.md)
- [`Model` scored a null in a dictionary column as another value](model-scores-null-in-dictionary-column-as-another-value.md)
- [Ordinary decimals in a vector got no alias](ordinary-decimal-elements-get-no-alias.md)
- [`Model` merged distinct cells of a long pandas column](pandas-merges-cells-of-long-frame.md)
- [`predict --keep` altered the cells of a later file](predict-alters-kept-column-of-later-file.md)
- [`predict` dropped a CSV file's last rows if all their cells were missing](predict-drops-last-rows-with-missing-cells.md)
- [`predict` mixed two versions of a replaced file](predict-mixes-versions-of-replaced-file.md)
- [The manual did not define the order of a directory's scores](predict-orders-part-10-before-part-2.md)
- [`predict` printed part of its output before it failed](predict-prints-partial-output-after-invalid-row.md)
- [`predict` refused a spreadsheet's trailing empty rows](predict-refuses-trailing-empty-rows.md)
- [A single vector of missing elements counts as several rows](single-row-of-missing-elements-counts-as-rows.md)
- [`Model` refuses a single row whose vector has decimals or booleans](single-row-with-decimal-vector-is-refused.md)
- [A no-break space in a numeric category ended the skops export](skops-export-crashes-on-no-break-space.md)
- [No skops export could be made for the categories `1.1` and `1.10`](skops-export-fails-for-version-number-categories.md)
- [The skops export refused a frame whose numeric columns were all boolean](skops-export-refuses-boolean-columns.md)
- [The skops export scored `None` as 0](skops-export-scores-null-numeric-cell-as-zero.md)
- [A model of 0.3.0 scores a category with a CSV escape as unseen](stored-model-scores-escaped-csv-differently.md)
- [`sweep` compared candidates of different files](sweep-compares-candidates-on-different-rows.md)

### Requests, the queue and the schedule

- [An abandoned submission replaced a later hour](abandoned-submission-replaces-later-model.md)
- [A submission was judged against the model before a revert](admission-reads-stale-head.md)
- [A due hour replaces the later hour that a request has published](ahead-hour-is-replaced.md)
- [Cancelling the retrain of faulty files also cancelled their correction](cancellation-ends-later-correction.md)
- [One cancellation stopped a schedule with a constant pattern](cancellation-stops-schedule-with-constant-name.md)
- [A retrain was published after its cancellation was confirmed](cancelled-repeated-window-is-published.md)
- [Cancelling a failed retrain refused a concurrent request for a newer hour](cancelling-failed-retrain-refuses-newer-hour.md)
- [After an upgrade and a revert, a retrain with other features returned the old retrain](changed-features-ignored-after-upgrade.md)
- [After an upgrade and a revert, a retrain with a rewritten older hour was ignored](corrected-hour-ignored-after-upgrade.md)
- [A corrected lag makes the schedule skip fresh hours](corrected-lag-stalls-schedule.md)
- [A corrected old hour replaced the newest one](corrected-older-hour-replaces-newer.md)
- [A repetition failed for its coverage although its window was corrected](corrected-repetition-fails-for-coverage.md)
- [A correction during a follow-up failed as if only its change times were new](correction-during-follow-up-keeps-coverage.md)
- [A delayed request for admission removed a running voter](delayed-admission-removes-running-voter.md)
- [A delayed retrain of a rewritten hour stalled the schedule](delayed-backfill-stalls-schedule.md)
- [A delayed cancellation ended a resubmitted retrain](delayed-cancellation-ends-resubmitted-retrain.md)
- [A delayed cancellation ended a later waiting request](delayed-cancellation-ends-waiting-request.md)
- [A delayed copy published a cancelled hour](delayed-copy-restarts-cancelled-pending-retrain.md)
- [A delayed `forget` hid a later failure](delayed-forget-hides-later-worker-failure.md)
- [A delayed override published a model that was rejected after it was sent](delayed-override-publishes-later-rejected-model.md)
- [A revert without a revision replaced a newer model](delayed-plain-revert-replaces-newer-model.md)
- [A delayed request for hour-23 replaces a later request's hour-00](delayed-request-replaces-wrapped-hour.md)
- [A delayed request replaced a partial model after a second revert to it](delayed-request-undoes-confirmed-revert.md)
- [A delayed write undid what a repeated write had confirmed](delayed-revert-undoes-confirmed-revert.md)
- [A delayed revert undid a later request with `allow_older`](delayed-revert-undoes-later-allow-older.md)
- [A delayed submission replaced a later revert](delayed-submission-replaces-later-model.md)
- [A deleted schedule's cycle refuses a counter that skips half of it](deleted-schedule-refuses-skipping-counter.md)
- [An earlier pending retrain superseded a later one](earlier-pending-retrain-supersedes-later-one.md)
- [No follow-up started within a repetition's deadline](failed-repetition-has-no-follow-up.md)
- [After a first manifest, a repetition escaped a cancellation](first-manifest-lets-repetition-escape-cancellation.md)
- [A first manifest let an unfinished repetition undo a revert or a cancellation](first-manifest-undoes-revert-or-cancellation.md)
- [A requested follow-up undid a second revert](follow-up-undoes-second-revert.md)
- [A recovered queue published an older hour](forced-recovery-publishes-older-snapshot.md)
- [A healthy schedule reports another model's series as ignored](healthy-schedule-reports-ignored-series.md)
- [A hung mount stopped a model's schedule](hung-mount-stops-schedule.md)
- [A late scheduled hour replaced a newer one after the names wrapped around](late-scheduled-hour-replaces-newer-after-wraparound.md)
- [A late scheduled hour replaced the promotion of a newer hour](late-scheduled-hour-replaces-promotion.md)
- [A first manifest let a repeated request undo a revert](manifest-step-lets-repetition-undo-revert.md)
- [A request for hour-23 failed the scheduled hour-00 that waited](manual-hour-supersedes-scheduled-after-wraparound.md)
- [A request that merges into an automatic follow-up does not renew the deadline](merged-request-keeps-old-deadline.md)
- [A request for hour-00 is refused as older than hour-23](newer-wrapped-name-is-refused.md)
- [The next due time replaces a promoted model with an older hour](next-due-time-replaces-promotion.md)
- [An obsolete outcome hid that of an automatic follow-up](obsolete-outcome-hides-follow-up.md)
- [A request for yesterday's snapshot makes the schedule skip fresh hours](older-request-stalls-schedule.md)
- [A request for an older hour failed the scheduled hour that waited](older-request-supersedes-scheduled-hour.md)
- [A healthy hour that was rejected during a worker's outage could not be trained again](outage-rejects-healthy-hour-for-good.md)
- [An outage of the data root repeats a cancelled retrain of a constant name](outage-repeats-cancelled-constant-name.md)
- [An overridden partial model gets no follow-up after a rejected repetition](overridden-partial-model-gets-no-follow-up.md)
- [An override failed a delayed candidate](override-fails-delayed-candidate.md)
- [`status` advised an override of an older hour](override-replaces-newer-promoted-model.md)
- [A label or a marker of 1 MB ended the leader's term](oversized-request-ends-term.md)
- [A paused schedule replaced a revert](paused-schedule-submits-retrain.md)
- [A full queue failed accepted retrains](pending-retrain-fails-when-queue-is-full.md)
- [After a revert, a request without `revision` is refused although its files are new](plain-http-new-files-refused-after-revert.md)
- [A promotion left an older retrain pending](promotion-leaves-pending-retrain.md)
- [After an upgrade, removing a model let a repeated request undo a revert](removed-model-lets-repetition-undo-revert.md)
- [A repeated request lowered the coverage in service](repeated-request-lowers-coverage.md)
- [A running repetition undid an override](repeated-request-undoes-override.md)
- [A repetition undid a revert once another retrain had followed it](repeated-request-undoes-revert-after-expiry.md)
- [A repeated request undid a revert after a lost entry](repeated-request-undoes-revert-after-lost-entry.md)
- [Another model's label changed a retrain's id](repeated-request-undoes-revert-after-new-model.md)
- [A repetition under another id undid a revert once its record was gone](repeated-request-undoes-revert-after-restore.md)
- [After the upgrade, a repeated request undid a revert](repeated-request-undoes-revert-after-upgrade.md)
- [A repeated request undid a revert after its window had changed](repeated-request-undoes-revert-after-window-verdict.md)
- [A repeated request undid the revert of a partial model](repeated-request-undoes-revert-of-partial-model.md)
- [Repeating a retrain ignored a file that was replaced with its size and time](repeated-retrain-ignores-replaced-file.md)
- [A request that followed a cancellation failed as cancelled](repetition-after-cancellation-fails.md)
- [A repetition after a chmod replaced a complete model by a partial one](repetition-replaces-complete-model-with-partial.md)
- [A repeated request replaces its own complete model with a partial one](repetition-replaces-complete-shortened-window.md)
- [A follow-up that gets a new id and loses coverage is not repeated](replaced-follow-up-ends-chain.md)
- [The id of a replaced retrain could lead to no retrain](replaced-retrain-leads-to-absent-id.md)
- [After a revert, a retrain was ignored although older hours had been backfilled](request-ignored-after-backfill.md)
- [After a revert, a retrain was ignored although a bad hour had been deleted](request-ignored-after-bad-hour-is-removed.md)
- [A resumed schedule published a cancelled hour](resumed-schedule-publishes-cancelled-hour.md)
- [A retrain that spans the upgrade can be repeated after its revert](retrain-spanning-upgrade-is-repeated.md)
- [A revert silently ended a request for corrected files](revert-ends-corrected-request.md)
- [A reverted snapshot with a high name silently stopped a schedule (partly open)](reverted-name-blocks-lower-snapshots.md)
- [The upgrade's new manifests let a repeated request undo a revert](rewritten-manifest-lets-repetition-undo-revert.md)
- [The id of a running retrain answered 404](running-retrain-id-answers-404.md)
- [A schedule changed a model's label](schedule-changes-label-of-named-model.md)
- [`%s` in a schedule's pattern used the local time zone](schedule-epoch-pattern-uses-local-time.md)
- [A schedule ignored nested date directories silently](schedule-ignores-date-directories-silently.md)
- [The schedule ignores snapshots whose names have taken a new form (open)](schedule-ignores-renamed-snapshots.md)
- [A schedule published another label while a model's first retrain waited](schedule-publishes-other-label-over-pending-first-retrain.md)
- [A schedule refused patterns with a month's name](schedule-refuses-month-names.md)
- [A schedule did not take keys such as `daynr` for units of time](schedule-refuses-time-key-with-suffix.md)
- [A schedule repeated a cancelled retrain](schedule-repeats-cancelled-retrain.md)
- [A schedule without a pattern undid the revert of a requested hour](schedule-resubmits-reverted-hour.md)
- [A schedule skipped new files under a reverted name, and resubmitted other reverted hours](schedule-skips-reused-name.md)
- [A schedule stayed one interval behind](schedule-stays-one-interval-behind.md)
- [A schedule moved to another model's series](schedule-switches-to-older-series.md)
- [A schedule took an advertiser's id for a date](schedule-takes-identifier-for-date.md)
- [A schedule took one region's shard for the snapshot](schedule-takes-one-region-for-snapshot.md)
- [A schedule took one shard or time zone for the snapshot](schedule-takes-outer-partition-for-snapshot.md)
- [An id was published after its second cancellation had succeeded](second-cancellation-is-ignored.md)
- [A deleted schedule still ordered names by its cycle](stale-cycle-reorders-counters.md)
- [The window of `train` stopped at some date directories](train-window-stops-at-date-directories.md)
- [A waiting request with `allow_older` undid a later revert](waiting-allow-older-undoes-revert.md)
- [A schedule whose names wrap around repeated a cancelled retrain](wrapping-schedule-repeats-cancelled-retrain.md)
- [A retrain that yielded undid a later request](yielded-retrain-undoes-label-change.md)

### The release gate and windows

- [An unchecked offset became the only accepted range](bad-offset-after-upgrade-blocks-healthy-hours.md)
- [Closing a site delayed every window](closed-site-delays-windows.md)
- [A column times 10 passed the gate](column-times-ten-passes-gate.md)
- [A single CSV file held out other rows with several workers](csv-holdout-depends-on-worker-count.md)
- [After a revert, one damaged old entry blocked every new hour](damaged-old-entry-blocks-retrains-after-revert.md)
- [A date that denied access blocked every window](denied-date-directory-blocks-window.md)
- [An empty file excused a site that was down](empty-file-of-down-site-passes-gate.md)
- [A revert to an expired version left a site retired](expired-revert-keeps-site-retired.md)
- [After a revert to an expired version, a 10-fold change of units stayed accepted](expired-revert-keeps-tenfold-units.md)
- [After a revert to an expired version, names without an order got healthy hours rejected](expired-revert-loses-baseline-of-unordered-names.md)
- [A revert to an expired version required a site that had left the configuration](expired-revert-requires-removed-site.md)
- [An hour whose own retrain had failed shortened the window](failed-hour-shortens-window.md)
- [Windows skipped a snapshot after the cause of its failure had been repaired](failed-retrain-excludes-repaired-snapshot.md)
- [A retrain that started again after a failover lacked the published Hessian](failover-and-changed-file-reject-healthy-hour.md)
- [A first window ignored an offset that corrects for sampling (partly open)](first-window-ignores-sampling-offset.md)
- [A first window keeps an hour with a column times 10](first-window-keeps-column-times-ten.md)
- [A cluster's first window of two keeps an inverted hour](first-window-of-two-keeps-inverted-hour.md)
- [An automatic follow-up keeps the verdicts of the partial retrain](follow-up-keeps-partial-verdicts.md)
- [The gate ignored a column that `reserved_columns` dropped](gate-ignores-column-dropped-by-reserved-columns.md)
- [The gate ignored a dropped categorical encoding](gate-ignores-dropped-categorical-encoding.md)
- [The gate ignored a dropped offset](gate-ignores-dropped-offset.md)
- [The gate ignored the offset's units (partly open)](gate-ignores-offset-units.md)
- [A lost Hessian hid that categories had become rare](gate-ignores-rare-categories-without-hessian.md)
- [A change of the units of many columns passed the gate](gate-ignores-units-change-of-many-columns.md)
- [The gate published a model with a harmful new offset](gate-publishes-added-offset.md)
- [The gate published an hour without most of its clicks after a column had left the files](gate-publishes-bad-hour-beside-absent-column.md)
- [After an upgrade, dropping a valuable offset was published](gate-publishes-dropped-offset-after-upgrade.md)
- [The gate published a model without its offset in a more predictable hour](gate-publishes-dropped-offset-under-drift.md)
- [Without a stored Hessian, excluding correlated columns published a worse model](gate-publishes-exclusion-after-lost-hessian.md)
- [The gate published the exclusion of a column whose mean had moved](gate-publishes-exclusion-of-shifted-column.md)
- [Without a stored Hessian, excluding a rare flag published a worse model](gate-publishes-flag-exclusion-after-lost-hessian.md)
- [A large hour with shuffled labels passed](gate-publishes-large-hour-with-shuffled-labels.md)
- [A misjoined or negated offset was published if its spread had also fallen](gate-publishes-narrower-wrong-offset.md)
- [An offset that gained a feature's term was published (partly open)](gate-publishes-offset-with-added-feature.md)
- [The gate published an overfitted hour (partly open)](gate-publishes-overfitted-small-hour.md)
- [An excluded column's mean hid a large penalty](gate-publishes-overpenalized-model-with-exclusion.md)
- [Predictable clicks hide a small hour's repeated rows (open)](gate-publishes-repeated-rows-with-predictable-clicks.md)
- [A rescaled offset was published if the features explained most of it (partly open)](gate-publishes-rescaled-offset-of-upstream-model.md)
- [The gate published a small hour after a revert to an expired version](gate-publishes-small-hour-after-revert-to-expired-version.md)
- [The gate published a small hour whose categories had become rare](gate-publishes-small-hour-with-categories.md)
- [A small hour with repeated rows passed the gate (partly open)](gate-publishes-small-hour-with-repeated-rows.md)
- [The gate published a small hour with sparse, heavy-tailed columns](gate-publishes-small-hour-with-sparse-columns.md)
- [An absent column's mean hid an overfitted hour](gate-publishes-small-hour-without-column.md)
- [The gate rejected a better model with new categories](gate-rejects-better-model-with-new-categories.md)
- [Rounding lowered the limit for a constant offset](gate-rejects-constant-offset-below-limit.md)
- [In a window, the gate rejects a correct offset that changes as the features drift (open)](gate-rejects-correct-offset-in-window.md)
- [The gate blamed a correct offset for the drift of the features (partly open)](gate-rejects-correct-offset-under-drift.md)
- [With a strong `l2`, the gate rejects a correct offset that widens (open)](gate-rejects-correct-offset-with-strong-l2.md)
- [The gate rejected a model without a useless column in a less predictable hour](gate-rejects-dropped-noise-column-under-drift.md)
- [The gate rejected an equal model whose feature had become the offset](gate-rejects-feature-moved-to-offset.md)
- [Sampling weights got healthy hours rejected](gate-rejects-healthy-hours-with-sampling-weights.md)
- [The gate rejected a better hour in which a placement had no clicks](gate-rejects-hour-with-clickless-placement.md)
- [After a retrain without the gate, every change of the offset was rejected](gate-rejects-offset-change-after-ungated-retrain.md)
- [After an upgrade, every change of the offset was rejected](gate-rejects-offset-change-after-upgrade.md)
- [The gate rejected an equally good replacement of a feature](gate-rejects-replaced-feature.md)
- [A real widening of an imperfect offset was rejected (partly open)](gate-rejects-wider-imperfect-offset.md)
- [The gate's sample followed the order of the rows](gate-sample-aliases-with-row-order.md)
- [The model in service was scored without excluded features](gate-scores-model-in-service-without-its-features.md)
- [The offset was not checked in a model's second hour (partly open)](gate-skips-offset-check-in-second-hour.md)
- [The substitute for the model in service](gate-substitute.md)
- [Skipped hours made older ones weigh too much](half-life-ignores-skipped-snapshots.md)
- [The held-out log-loss counted no row above 600](held-out-log-loss-clips-margins.md)
- [A holdout without clicks disabled the loss check](holdout-without-clicks-disables-loss-check.md)
- [The range of large integers was read from another site's files](integer-range-reads-another-site.md)
- [One invalid file in the first hour gets healthy hours rejected (open)](invalid-first-file-blocks-healthy-hours.md)
- [A late older hour made a retired site required again](late-older-hour-undoes-site-retirement.md)
- [The rows of a late site entered windows without a verdict](late-site-enters-window-without-verdict.md)
- [Clicks that are lost during a sale pass the gate (open)](lost-clicks-during-sale.md)
- [A new model applied the present sampling rate to hours of another rate](new-model-applies-new-sampling-rate-to-old-hours.md)
- [A new model did not see the sampling rates of a model with long settings](new-model-applies-new-sampling-rate-with-long-settings.md)
- [A new model forgot the sampling rates of other models with their records](new-model-forgets-expired-sampling-rates.md)
- [One row without a partition disabled all site checks](null-partition-row-disables-site-checks.md)
- [One extreme cell made every window fail](one-extreme-cell-fails-every-window.md)
- [One sentinel cell got every window rejected](one-outlier-gets-every-window-rejected.md)
- [One hour with cross-site copies erased a site's history](one-replicated-hour-erases-site-history.md)
- [After a restore, another model's mistaken sampling rate overrode the model's own](other-model-overrides-own-rate-after-restore.md)
- [Another model's sampling rate made a window skip healthy hours](other-model-rate-empties-window.md)
- [One experiment's sampling rate shortens another model's long window](other-model-rate-shortens-long-window.md)
- [A snapshot with another form of name erased the sampling rates](other-name-form-erases-sampling-rates.md)
- [An outage of a small site got a healthy hour rejected](outage-of-small-site-gets-healthy-hour-rejected.md)
- [A retrain that an override restarted was still rejected](override-during-retrain-is-ignored.md)
- [After a partial first hour, every complete hour was rejected](partial-first-hour-gets-complete-hours-rejected.md)
- [A wrong sampling rate outlasted its promotion's or its revert's correction](promoted-sampling-rate-is-overridden.md)
- [After a partial first hour, wrong units were published and adopted (partly open)](provisional-units-accept-bad-hour.md)
- [A model ignored the sampling rates between two of its own snapshots](rate-between-own-snapshots-is-ignored.md)
- [A rejected hour set the offset's range](rejected-hour-sets-offset-range.md)
- [A column that left the files got every later hour rejected if `features` had named it](removed-column-rejects-every-hour.md)
- [Replaced units accepted any change of a newer column](replaced-units-accept-change-of-new-column.md)
- [Retention let a repetition undo a revert if it kept an unfit hour](retention-lets-repetition-undo-revert.md)
- [A revert deleted the verdict on rewritten files](revert-deletes-verdict.md)
- [No revert reached a model whose original entry was lost](revert-fails-after-lost-source-entry.md)
- [After a revert to an expired version, the gate judged by the withdrawn mistake](revert-to-expired-version-keeps-withdrawn-baseline.md)
- [A revert to a very old version gets healthy hours rejected](revert-to-old-version-loses-baseline.md)
- [A revert to a renewal kept the baseline of the withdrawn model](revert-to-renewal-keeps-overridden-baseline.md)
- [A repetition that was running during a revert published the reverted hour](running-repetition-undoes-revert.md)
- [A second override forgot the original units](second-override-forgets-original-units.md)
- [A shifted first hour of a new offset column blocked all healthy hours](shifted-new-offset-blocks-healthy-hours.md)
- [Losing a site and the leader got every later hour rejected](site-loss-during-retrain-rejects-later-hours.md)
- [A verdict on a part of a snapshot outlasted an outage](site-outage-leaves-permanent-units-verdict.md)
- [A site that had lost nearly all of its rows passed the gate](site-with-three-rows-passes-gate.md)
- [One small unread file excused the loss of a whole site](small-unread-file-excuses-lost-site.md)
- [One site's outage after another's got complete hours rejected](successive-site-outages-reject-replicated-hour.md)
- [The sampling rate of a superseded retrain was forgotten](superseded-retrain-loses-sampling-rate.md)
- [`train --window` hung on an absent shard of an older snapshot](train-window-hangs-on-absent-older-shard.md)
- [The window of `train` read another advertiser's rows](train-window-reads-another-advertiser.md)
- [`train --window` skipped marked snapshots whose manifests had another weight](train-window-skips-snapshots-with-manifests.md)
- [A faulty hour under `gate = false` let the same fault pass the enabled gate](ungated-hour-disables-later-checks.md)
- [A change of units passed on two-valued and sparse columns](units-check-misses-two-valued-and-sparse-columns.md)
- [After an upgrade, a window dropped accepted hours](upgrade-drops-accepted-hours-from-window.md)
- [After an upgrade, an hour without a site passed](upgrade-lets-gate-pass-missing-site.md)
- [After an upgrade, new files under a reused name were refused as a repetition](upgrade-refuses-new-files-under-reused-name.md)
- [After an upgrade, a change of the label was rejected](upgrade-rejects-label-change.md)
- [A new model with a weight column ignored the known sampling rates](weighted-model-ignores-known-sampling-rates.md)
- [A window applied a new sampling rate to its older hours](window-applies-new-sampling-rate-to-old-hours.md)
- [An hour with a default value in one column stays in its windows (partly open)](window-keeps-hour-with-default-value.md)
- [The window of a day-first pattern took other months](window-of-day-first-pattern-takes-other-months.md)
- [A model with a window of one dropped the stored units](window-of-one-drops-units.md)
- [A window of two kept an inverted hour](window-of-two-keeps-inverted-hour.md)
- [A window did not await the only shard with clicks of its newest snapshot](window-omits-newest-click-shard.md)
- [A window takes another advertiser's snapshots](window-varies-constant-partition.md)
- [A window waited without end for the expired shards of an older snapshot](window-waits-for-expired-shards-of-older-snapshot.md)
- [Windows kept skipping the hours that lacked a withdrawn feature](withdrawn-feature-keeps-healthy-hours-skipped.md)
- [One outage removed a snapshot from all later windows](worker-outage-skips-snapshot-in-later-windows.md)

### The optimizer

- [A backup in the scoring round copied every row (partly open)](backup-in-scoring-round-copies-every-row.md)
- [Forced `determinantal` does not converge on unlike shards (open)](determinantal-on-unlike-shards.md)
- [Columns with a few fractional values beside timestamps ended unconverged](discrete-columns-prevent-convergence.md)
- [The manual did not say what standard errors mean with `l1`](lasso-standard-errors.md)
- [A lasso on a price in micros never converged](lasso-with-large-column-never-converges.md)
- [Nearly duplicate indicators had standard errors 1,000 times too small](near-duplicate-indicators-understate-standard-errors.md)
- [A few nulls in a timestamp column remove its slope](null-in-timestamp-column-stops-publication.md)
- [The scoring round that measures pairs of columns took most of a wide retrain](pair-round-dominates-wide-retrain.md)
- [Scoring retries returned to one point until `max_rounds`](quantized-retries-repeat-one-point.md)
- [A category with a click rate below 1e-6 had no standard error](rare-clicks-give-null-standard-error.md)
- [The scoring round took most of a wide retrain](scoring-round-dominates-wide-retrain.md)
- [Shares between 0 and 1 beside timestamps ended unconverged](shares-with-maximum-one-are-not-shifted.md)
- [`standardize` changed the meaning of a category's standard error](standardize-changes-category-standard-errors.md)
- [A reader's rounding of large terms (partly open)](timestamp-pair-no-convergence.md)
- [One cell of 0 stopped publication](zero-in-positive-column-stops-publication.md)
- [Ordinary columns beside timestamps ended unconverged (partly open)](zero-inflated-columns-prevent-convergence.md)

### Waits, listings and workers

- [A retrain with an absent column stays delayed while one worker is frozen or has no files (open)](absent-column-delays-retrain.md)
- [A large worker in a crash loop kept a retrain waiting without end](crash-loop-extends-wait-for-large-worker.md)
- [Two delayed retrains reset each other's timeouts](delayed-retrains-alternate-without-timeout.md)
- [An encoded window waited for a snapshot on no worker](encoded-window-waits-for-snapshot-on-no-worker.md)
- [A retrain waits 20 to 25 s if every relay of a site has stalled connections to the leader](every-relay-has-fault.md)
- [Hung CSV files kept their workers from loading any other file](hung-csv-files-block-healthy-files.md)
- [One hung file kept its worker from profiling any other](hung-file-blocks-profile-round.md)
- [A hung file kept a round open past every timeout](hung-file-keeps-round-open-past-deadline.md)
- [A hung listing blocked every model's retrains](hung-listing-blocks-queue-as-committing.md)
- [Parquet files that hung midway blocked their worker's other files (partly open)](hung-parquet-files-block-healthy-files.md)
- [CSV files that hung midway blocked their worker's other files](hung-sector-blocks-healthy-csv-files.md)
- [Invalid files starved the profile round's queue](invalid-files-starve-profile-queue.md)
- [A large row group or batch exceeded the memory limit](large-row-group-exceeds-memory-limit.md)
- [A late file with a null was refused](late-file-with-null-blocks-coverage.md)
- [Slow steps on contended cores](leader-blas-threads.md)
- [A leader omitted a worker that only its peers reached](leader-omits-worker-that-peers-reach.md)
- [32 hung files cost all of a worker's copies (partly open)](many-hung-files-disable-healthy-copies.md)
- [A healthy snapshot failed as having no clicks while the only shard with clicks was down](only-click-shard-down.md)
- [Profiles above the message limit were resent without end](oversized-profile-part-is-resent-without-end.md)
- [A lost data root was reported as a missing marker](publication-waits-for-listing-past-deadline.md)
- [A relay that was cut from the leader prevented the handover](relay-cut-from-leader-prevents-handover.md)
- [A restart of a pool's largest worker failed a retrain, or shortened its window](restart-of-large-worker-fails-retrain.md)
- [A paused worker was not readmitted when it resumed](resumed-worker-is-not-readmitted.md)
- [A file that had been invalid was trained on without its categories](returning-large-worker-skips-profile.md)
- [Each dictionary of an Arrow stream on S3 takes a serial request (open)](s3-arrow-dictionaries-take-serial-requests.md)
- [No batch of a remote Arrow stream with 7 or more dictionary columns was measured](s3-arrow-stream-with-dictionaries-is-not-measured.md)
- [Text columns made a compressed Arrow file on S3 5 to 8 times slower (request count open)](s3-arrow-text-columns-take-serial-requests.md)
- [A panic of the S3 client hung the leader's tasks](s3-client-panic-hangs-leader.md)
- [An error document with status 200 ended an S3 listing](s3-error-document-ends-listing.md)
- [One S3 key with `//` kept every window pending](s3-key-with-double-slash-blocks-windows.md)
- [Listings ignored an address range in `NO_PROXY`](s3-listing-ignores-no-proxy-range.md)
- [A reset in the body of an S3 listing was not retried](s3-listing-is-not-retried.md)
- [An endpoint with a default port or capitals failed every listing](s3-listing-signs-another-host-header.md)
- [A second model evicted a window far below the memory limit](second-model-evicts-window-below-memory-limit.md)
- [Data that returned after a partial follow-up was never trained on](second-return-starts-no-follow-up.md)
- [A slow shard made the model miss its deadline](slow-data-is-awaited-up-to-the-deadline.md)
- [A standby's stale copy was trained on while the primary was still listing its disk](slow-listing-lets-stale-standby-train.md)
- [One worker's memory limit made a file invalid for the pool](small-worker-invalidates-large-pages.md)
- [One model's stalled listing delayed the others](stalled-listing-blocks-other-models.md)
- [A pause of a worker's disk cost its rows after 15 s](storage-pause-on-own-disk-drops-rows.md)
- [`train` reported S3 throttling as bad input](train-reports-s3-throttling-as-bad-input.md)
- [`train` never ended after its files were compacted](train-waits-forever-after-compaction.md)
- [Unreadable small files blocked their packed splits](unreadable-small-files-block-their-packs.md)
- [A worker that was restarted with another site or shard was never used](worker-changes-site.md)

### Security and clients

- [A `[[relays]]` table could not be added to the file that `init` writes](appended-relay-table-invalidates-configuration.md)
- [`Client` could not pause the schedule](client-lacks-schedule-and-preload-requests.md)
- [A compressed body without a token stalled a replica](compressed-body-without-token-stalls-replica.md)
- [Four mistakes with credentials had no clear error](credential-mistakes-pass-silently.md)
- [The lower bounds allowed dependencies that give wrong results](model-format-version-with-old-msgspec.md)
- [A malformed header put the operator token in the log](operator-token-is-logged-after-malformed-header.md)
- [Replicas logged "Future exception was never retrieved"](unretrieved-handshake-error.md)
- [Workers sent their tokens to a revoked relay](workers-send-tokens-to-revoked-relay.md)
- [A write blocked for 120 s on one stalled connection](write-blocks-for-two-minutes-on-stalled-connection.md)
- [With a wrong CA and one replica down, `follow_models` never raised](wrong-ca-hangs-follow-models-with-one-replica-down.md)

### Status, metrics and alerts

- [The delay alert missed a full disk](delayed-alert-misses-full-disk.md)
- [`status` showed no problem while a replica's certificate had expired](expired-certificate-shows-no-problem.md)
- [A file name forged a suggested command in `status`](file-name-forges-suggested-command-in-status.md)
- [An automatic follow-up hides the failure of a request with another weight column](follow-up-hides-failure-with-other-weight.md)
- [An automatic follow-up hid the rejection of a newer hour](follow-up-hides-newer-rejection.md)
- [The wait for a frozen worker was shown as computing](frozen-worker-is-booked-as-computing.md)
- [A later request hid a late retrain](later-request-hides-late-retrain.md)
- [A mistyped column marked every worker as failed](missing-column-fails-workers.md)
- [A revert reset the client's model age](model-age-is-reset-by-revert.md)
- [The model in service linked to a retrain that "published no model"](model-links-to-failed-attempt.md)
- [A lost quorum raised the alert that advises a restore](no-model-alert-fires-without-quorum.md)
- [An override of an older hour hid the newer hour's failure](override-of-older-hour-hides-newer-failure.md)
- [A pause made a daily model stale after 70 minutes](pause-resets-interval-and-raises-stale-alert.md)
- [A worker behind a relay stayed unresponsive for 25 s after it resumed](relayed-worker-stays-unresponsive.md)
- [The advised command dropped a sampling rate](resubmission-command-drops-sampling-rate.md)
- [The advised command waited for another marker](resubmission-command-ignores-schedule-marker.md)
- [The list of retrains omitted recent ones](retrain-list-omits-recent-finished-retrains.md)
- [The list of retrains omitted one that was changing its id](retrain-list-omits-retrain-that-changes-its-id.md)
- [The list of retrains omitted an unfinished one](retrain-list-omits-unfinished-retrain.md)
- [A revert cleared the stale-model alert](revert-clears-stale-alert.md)
- [A revert to a promoted candidate was labelled a promotion](revert-is-labelled-promotion.md)
- [After a short retrain, `status` listed no failed worker](short-retrain-hides-failed-worker.md)
- [A stale named model showed under "No problems"](stale-named-model-is-no-problem.md)
- [An unready replica exported stale gauges](unconfirmed-gauges-are-exported.md)
- [A worker's state lagged by 25 s in both directions](worker-state-ignores-heartbeats.md)

### Tests

- [Shared test code](test-helpers.md)
- [Tests that changed with the fixes](changed-tests.md)
- [The fault checker counted a renewal's supplements as senders of Hessians](checker-counts-supplements-in-renewal.md)
- [A failed fault run discarded its recorded traffic](fault-suite-discards-traffic.md)
- [Tests that were weakened after they failed](weakened-tests.md)
- [Fault tests that changed in release 0.5.0](changed-tests-0-5.md)
- [The old queue's tests, ported to the state machine](control-test-successors.md)
- [The schedule's tests after the control state machine](schedule-test-successors.md)
- [A request during a rewrite was lost, and long cycles of names had no time](request-during-rewrite.md)
- [The other tests that release 0.5.0 deleted](other-test-successors.md)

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
- [The retrain queue and its storage](retrain-queue.md)
- [The row filter](row-filter.md)
- [Priority, pauses and deletion with 100 models](many-model-commands.md)

[Concurrent retrains share one read](shared-reads.md).
[Concurrent retrains and row filters under faults](concurrent-faults.md).
