# Bugs: requests, the queue and the schedule

- [An abandoned submission replaced a later hour](abandoned-submission-replaces-later-model.md)
- [A superseded request's mistyped weight made later windows skip healthy hours](absent-superseded-column-discards-window.md)
- [A stale leader published a withdrawn snapshot if all workers abstained (partly open)](abstaining-workers-let-stale-leader-publish.md)
- [An abstention cleared another worker's objection to a marker](abstention-clears-marker-objection.md)
- [A submission was judged against the model before a revert](admission-reads-stale-head.md)
- [A due hour replaces the later hour that a request has published](ahead-hour-is-replaced.md)
- [The audit checks nothing after a repeated round](audit-stops-at-repeated-round.md)
- [A backtest ignored the rate of a sampled hour that had a harmless `where`](backtest-drops-rate-of-filtered-hour.md)
- [A backtest ignored the sampling rates of a deleted model of the same name](backtest-ignores-deleted-model.md)
- [A cluster's backtest applied one sampling rate to every hour](backtest-ignores-recorded-sampling-rates.md)
- [A backtest applied a rate that the model had stated for a `where`](backtest-takes-rate-of-own-condition.md)
- [Cancelling the retrain of faulty files also cancelled their correction](cancellation-ends-later-correction.md)
- [One cancellation stopped a schedule with a constant pattern](cancellation-stops-schedule-with-constant-name.md)
- [A cancellation without a revision was acknowledged and forgotten](cancellation-without-revision-is-forgotten.md)
- [The weight or offset of a cancelled request makes later windows skip healthy hours (open)](cancelled-column-discards-window.md)
- [A cancelled request's wrong time blocked all later hours](cancelled-logical-time-blocks-later-hours.md)
- [A retrain was published after its cancellation was confirmed](cancelled-repeated-window-is-published.md)
- [Cancelling the resubmission of a rejected snapshot cleared its alarm](cancelled-resubmission-hides-rejection.md)
- [Cancelling a model's first retrain makes its label a feature of another model](cancelled-retrain-releases-label.md)
- [Cancelling a failed retrain refused a concurrent request for a newer hour](cancelling-failed-retrain-refuses-newer-hour.md)
- [After an upgrade and a revert, a retrain with other features returned the old retrain](changed-features-ignored-after-upgrade.md)
- [A publication by a leader whose clock was ahead stopped a schedule of recurring names](clock-ahead-publication-stops-schedule.md)
- [A leader whose clock was behind published an earlier hour of recurring names](clock-behind-publishes-earlier-hour.md)
- [A brief jump of the leader's clock stopped a schedule without a root](clock-jump-stops-schedule-without-root.md)
- [The id that an upgrade gave a published retrain answered 404 after its record had expired](converted-retrain-id-expires.md)
- [After an upgrade and a revert, a retrain with a rewritten older hour was ignored](corrected-hour-ignored-after-upgrade.md)
- [A corrected lag makes the schedule skip fresh hours](corrected-lag-stalls-schedule.md)
- [A corrected old hour replaced the newest one](corrected-older-hour-replaces-newer.md)
- [A repetition failed for its coverage although its window was corrected](corrected-repetition-fails-for-coverage.md)
- [With a root, a correction after round 1 was not noticed](correction-after-first-round-is-missed.md)
- [A correction during a follow-up failed as if only its change times were new](correction-during-follow-up-keeps-coverage.md)
- [A delayed request for admission removed a running voter](delayed-admission-removes-running-voter.md)
- [A delayed retrain of a rewritten hour stalled the schedule](delayed-backfill-stalls-schedule.md)
- [A delayed cancellation ended a resubmitted retrain](delayed-cancellation-ends-resubmitted-retrain.md)
- [A delayed cancellation ended a later waiting request](delayed-cancellation-ends-waiting-request.md)
- [A delayed copy published a cancelled hour](delayed-copy-restarts-cancelled-pending-retrain.md)
- [Delayed disabled settings undid a later `model resume`](delayed-disabled-schedule-undoes-resume.md)
- [A model's delayed first request was published after its deletion](delayed-first-request-recreates-deleted-model.md)
- [A delayed `forget` hid a later failure](delayed-forget-hides-later-worker-failure.md)
- [A delayed override published a model that was rejected after it was sent](delayed-override-publishes-later-rejected-model.md)
- [A revert without a revision replaced a newer model](delayed-plain-revert-replaces-newer-model.md)
- [A delayed request replaced a later repetition while the next hour waited](delayed-request-replaces-later-repetition.md)
- [A delayed request for hour-23 replaces a later request's hour-00](delayed-request-replaces-wrapped-hour.md)
- [A delayed request replaced a partial model after a second revert to it](delayed-request-undoes-confirmed-revert.md)
- [A delayed write undid what a repeated write had confirmed](delayed-revert-undoes-confirmed-revert.md)
- [A delayed revert undid a later request with `allow_older`](delayed-revert-undoes-later-allow-older.md)
- [A delayed submission replaced a later revert](delayed-submission-replaces-later-model.md)
- [The retrain of a deleted model continues in the model that replaces it](deleted-retrain-continues-in-successor.md)
- [A deleted schedule's cycle refuses a counter that skips half of it](deleted-schedule-refuses-skipping-counter.md)
- [Deleting a model before it has converged releases its label](deletion-before-convergence-releases-label.md)
- [After `model delete`, a window mixed hours of different sampling rates](deletion-forgets-sampling-rates.md)
- [`model delete` got 409 if the model published meanwhile](deletion-is-refused-after-publication.md)
- [A stopped worker's objection to a marker blocked every window with that snapshot](departed-worker-objection-blocks-windows.md)
- [A deposed leader refused a valid write with 409](deposed-leader-refuses-a-write.md)
- [An earlier pending retrain superseded a later one](earlier-pending-retrain-supersedes-later-one.md)
- [Leaders resigned in turn on mirrors of the same files](equal-mirrors-cause-resignations.md)
- [No follow-up started within a repetition's deadline](failed-repetition-has-no-follow-up.md)
- [`--files-from` takes a byte order mark for part of the first path](file-list-keeps-byte-order-mark.md)
- [A model that sampled by `where` imposed its rate on other models (partly open)](filtered-model-imposes-its-sampling-rate.md)
- [After a first manifest, a repetition escaped a cancellation](first-manifest-lets-repetition-escape-cancellation.md)
- [A first manifest let an unfinished repetition undo a revert or a cancellation](first-manifest-undoes-revert-or-cancellation.md)
- [A rejected first request with an offset made its resubmission skip the window](first-rejected-offset-discards-window.md)
- [A follow-up publishes during a pause](follow-up-publishes-during-pause.md)
- [A requested follow-up undid a second revert](follow-up-undoes-second-revert.md)
- [A recovered queue published an older hour](forced-recovery-publishes-older-snapshot.md)
- [A model's former label becomes a feature 100 retrains after a label change](former-label-is-released-by-expiry.md)
- [Frequent reverts starve a running retrain (open)](frequent-reverts-starve-retrain.md)
- [After the clock was ahead, a dated name's future retrain stayed pending, and a pause then lost its hour](future-retrain-of-dated-name-stays-pending.md)
- [The leadership was handed repeatedly to a replica with a wrong clock](handover-to-replica-with-wrong-clock.md)
- [A healthy schedule reports another model's series as ignored](healthy-schedule-reports-ignored-series.md)
- [A hung mount stopped a model's schedule](hung-mount-stops-schedule.md)
- [A late scheduled hour replaced a newer one after the names wrapped around](late-scheduled-hour-replaces-newer-after-wraparound.md)
- [A late scheduled hour replaced the promotion of a newer hour](late-scheduled-hour-replaces-promotion.md)
- [Above 128 unfinished retrains, an outage of the workers slowed writes to seconds](long-queue-starves-writes.md)
- [A lost control state releases a deleted model's label](lost-control-state-releases-label.md)
- [After a skipped entry, the resubmission of a correction trains nothing](lost-correction-is-reported-as-published.md)
- [A first manifest let a repeated request undo a revert](manifest-step-lets-repetition-undo-revert.md)
- [A request for hour-23 failed the scheduled hour-00 that waited](manual-hour-supersedes-scheduled-after-wraparound.md)
- [A request that merges into an automatic follow-up does not renew the deadline](merged-request-keeps-old-deadline.md)
- [A new leader runs each of a model's retrains several times at once](new-leader-runs-retrain-several-times.md)
- [A request that release 0.5.0 cannot decode stopped that release's replicas and workers](new-request-stops-nodes-of-previous-release.md)
- [A request for hour-00 is refused as older than hour-23](newer-wrapped-name-is-refused.md)
- [The next due time replaces a promoted model with an older hour](next-due-time-replaces-promotion.md)
- [Eight workers with stale mounts outvoted any larger pool](objectors-outvote-grown-pool.md)
- [Fifteen workers with stale mounts outvoted any larger pool](objectors-outvote-larger-pool.md)
- [An obsolete outcome hid that of an automatic follow-up](obsolete-outcome-hides-follow-up.md)
- [A correction of a window's older hour during the rounds was missed (partly open)](older-correction-is-missed.md)
- [A request for yesterday's snapshot makes the schedule skip fresh hours](older-request-stalls-schedule.md)
- [A request for an older hour failed the scheduled hour that waited](older-request-supersedes-scheduled-hour.md)
- [Rewrites of an older hour starved a long retrain (open on workers' disks)](older-rewrites-starve-retrain.md)
- [A statement with another `where` and other columns refused a healthy backtest](other-columns-refuse-backtest.md)
- [A healthy hour that was rejected during a worker's outage could not be trained again](outage-rejects-healthy-hour-for-good.md)
- [An outage of the data root repeats a cancelled retrain of a constant name](outage-repeats-cancelled-constant-name.md)
- [An overridden partial model gets no follow-up after a rejected repetition](overridden-partial-model-gets-no-follow-up.md)
- [An override failed a delayed candidate](override-fails-delayed-candidate.md)
- [`status` advised an override of an older hour](override-replaces-newer-promoted-model.md)
- [A label or a marker of 1 MB ended the leader's term](oversized-request-ends-term.md)
- [`GET /v1/models?before=N` listed a deleted model's versions](page-lists-versions-of-deleted-model.md)
- [A partial id model got no follow-up](partial-id-model-gets-no-follow-up.md)
- [A pause while the clock was ahead lost the future due times](pause-while-clock-is-ahead-loses-due-times.md)
- [A paused schedule replaced a revert](paused-schedule-submits-retrain.md)
- [One paused, upgraded worker delayed a publication among workers of release 0.5.0](paused-voter-blocks-publication.md)
- [A full queue failed accepted retrains](pending-retrain-fails-when-queue-is-full.md)
- [After a revert, a request without `revision` is refused although its files are new](plain-http-new-files-refused-after-revert.md)
- [A promotion left an older retrain pending](promotion-leaves-pending-retrain.md)
- [A promotion recorded its rate without its `where`](promotion-records-no-condition.md)
- [A quoted time without `TIMESTAMP` selected other rows on workers of release 0.5.0 (partly open)](quoted-time-selects-other-rows-on-old-workers.md)
- [A rejected or failed snapshot with a high name stopped a schedule](rejected-name-hides-lower-snapshots.md)
- [A rejected request's offset made the next window skip its snapshots](rejected-offset-discards-window.md)
- [A rejected rewrite erased the weight with which its hour had been published](rejected-rewrite-erases-weight.md)
- [After an upgrade, removing a model let a repeated request undo a revert](removed-model-lets-repetition-undo-revert.md)
- [`model promote` reported a version that it left out of service](repeated-promotion-reports-success.md)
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
- [Without a root, repeating a request after its override got 409](repetition-after-override-is-refused.md)
- [Without a root, a repetition did not end an earlier request](repetition-on-workers-disks-ends-no-request.md)
- [A repeated request made a concurrent revert fail](repetition-refuses-concurrent-revert.md)
- [A repetition after a chmod replaced a complete model by a partial one](repetition-replaces-complete-model-with-partial.md)
- [A repeated request replaces its own complete model with a partial one](repetition-replaces-complete-shortened-window.md)
- [A follow-up that gets a new id and loses coverage is not repeated](replaced-follow-up-ends-chain.md)
- [The id of a replaced retrain could lead to no retrain](replaced-retrain-leads-to-absent-id.md)
- [After a revert, a retrain was ignored although older hours had been backfilled](request-ignored-after-backfill.md)
- [After a revert, a retrain was ignored although a bad hour had been deleted](request-ignored-after-bad-hour-is-removed.md)
- [A request whose coefficient file is pruned or lost is never trained again](request-without-coefficient-file-is-never-retrained.md)
- [`reset-watermark` answered 500 during a deletion](reset-watermark-fails-during-deletion.md)
- [A restart permanently reserved a column that only the configuration had reserved](restart-reserves-former-offset.md)
- [A resubmission after a deletion blocks the leader's event loop](resubmission-after-deletion-freezes-leader.md)
- [A resubmission without the weight kept the sampled hours of its window](resubmission-keeps-sampled-hours.md)
- [A resumed schedule published a cancelled hour](resumed-schedule-publishes-cancelled-hour.md)
- [A retrain that spans the upgrade can be repeated after its revert](retrain-spanning-upgrade-is-repeated.md)
- [A revert silently ended a request for corrected files](revert-ends-corrected-request.md)
- [A revert records its version's sampling rate for files that now have another](revert-replaces-rate-of-rewritten-files.md)
- [A revert to an expired retrain of a recurring name ends the due retrain](revert-to-expired-retrain-ends-due-retrain.md)
- [A label change could not be reverted to a promoted version](revert-to-promoted-version-is-refused.md)
- [A reverted snapshot with a high name silently stopped a schedule (partly open)](reverted-name-blocks-lower-snapshots.md)
- [The upgrade's new manifests let a repeated request undo a revert](rewritten-manifest-lets-repetition-undo-revert.md)
- [A worker's objection to a marker outlived its return to release 0.5.0](rolled-back-worker-keeps-objection.md)
- [A running request replaced a later repetition of the model in service](running-request-replaces-later-repetition.md)
- [The id of a running retrain answered 404](running-retrain-id-answers-404.md)
- [A schedule changed a model's label](schedule-changes-label-of-named-model.md)
- [`%s` in a schedule's pattern used the local time zone](schedule-epoch-pattern-uses-local-time.md)
- [A schedule ignored nested date directories silently](schedule-ignores-date-directories-silently.md)
- [The schedule ignores snapshots whose names have taken a new form](schedule-ignores-renamed-snapshots.md)
- [A schedule published another label while a model's first retrain waited](schedule-publishes-other-label-over-pending-first-retrain.md)
- [A schedule refused patterns with a month's name](schedule-refuses-month-names.md)
- [A schedule did not take keys such as `daynr` for units of time](schedule-refuses-time-key-with-suffix.md)
- [A schedule repeated a cancelled retrain](schedule-repeats-cancelled-retrain.md)
- [A schedule publishes a cancelled retrain once its record has expired](schedule-repeats-expired-cancellation.md)
- [A schedule without a pattern undid the revert of a requested hour](schedule-resubmits-reverted-hour.md)
- [A schedule skipped new files under a reverted name, and resubmitted other reverted hours](schedule-skips-reused-name.md)
- [A schedule stayed one interval behind](schedule-stays-one-interval-behind.md)
- [A schedule moved to another model's series](schedule-switches-to-older-series.md)
- [A schedule took an advertiser's id for a date](schedule-takes-identifier-for-date.md)
- [A schedule took one region's shard for the snapshot](schedule-takes-one-region-for-snapshot.md)
- [A schedule took one shard or time zone for the snapshot](schedule-takes-outer-partition-for-snapshot.md)
- [An id was published after its second cancellation had succeeded](second-cancellation-is-ignored.md)
- [Deleting a model's name a second time releases its first label](second-deletion-releases-label.md)
- [A skipped snapshot below a rejected name delayed the next hour by an interval](skipped-snapshot-uses-up-due-time.md)
- [A repeated request's slow listing undid a correction that had deleted a file](slow-listing-undoes-correction.md)
- [Workers of release 0.5.0 misread a quoted time if only a smaller file stored times](smaller-file-of-times-misleads-old-workers.md)
- [A deleted schedule still ordered names by its cycle](stale-cycle-reorders-counters.md)
- [A healthy leader handed over to a stale follower, which published a withdrawn snapshot](stale-follower-publishes-withdrawn-snapshot.md)
- [A leader whose mount was stale published a snapshot whose marker had been deleted](stale-majority-publishes-withdrawn-snapshot.md)
- [A leader with a stale mount never handed over](stale-mount-blocks-publication.md)
- [A `where` that release 0.5.0 had stored made the whole control state undecodable](stored-condition-stops-upgraded-replica.md)
- [The weight of a superseded request did not keep its sampled hour out of a window](superseded-weight-is-forgotten.md)
- [During a suspension, a model without the site replaces the same snapshot's complete model](suspension-replaces-complete-model.md)
- [During a suspension, the same request replaces a partial model by one without the site](suspension-replaces-partial-model.md)
- [A sweep reused a candidate that had a reserved label as a feature](sweep-reuses-candidate-with-reserved-label.md)
- [A largest file with times as text lets workers of release 0.5.0 select other rows](text-file-hides-time-column.md)
- [The window of `train` stopped at some date directories](train-window-stops-at-date-directories.md)
- [After the upgrade, the next time of `latest` was published with files of the previous time](upgrade-accepts-files-of-previous-time.md)
- [The version list of a recreated model depended on `limit`](version-list-depends-on-limit.md)
- [A waiting request with `allow_older` undid a later revert](waiting-allow-older-undoes-revert.md)
- [After a window had skipped an hour, the backtest ignored that hour's recorded rate](window-hides-rate-from-backtest.md)
- [A window trained on sampled hours without the weight that had corrected them](window-omits-sampling-weight.md)
- [A schedule whose names wrap around repeated a cancelled retrain](wrapping-schedule-repeats-cancelled-retrain.md)
- [A retrain that yielded undid a later request](yielded-retrain-undoes-label-change.md)
- [After an upgrade during a suspension, the resumed site's old files were published](upgrade-omits-suspended-site.md)
- [Commands refused a cross of a column named `label` that was not the label](cross-refused-for-default-label.md)
- [During a suspension, windows skipped the hour that was rejected for lacking that site](suspension-keeps-site-verdict.md)
- [A superseded follow-up cleared another retrain's rejection from the metrics](superseded-follow-up-hides-rejection.md)
- [An upgrade started a follow-up on unchanged files](upgrade-starts-follow-up.md)
