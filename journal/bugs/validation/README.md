# Bugs: the release gate and windows

- [Ads that were shuffled within their advertiser passed](ads-shuffled-within-advertiser-passed.md)
- [Healthy hours of aggregated click rates were rejected](aggregated-click-rates-are-rejected.md)
- [A backtest discarded its results at an incomplete hour](backtest-aborts-on-incomplete-hour.md)
- [A local backtest never ended if an hour had no data file](backtest-hangs-on-empty-hour.md)
- [A cluster's backtest ignored the configured pattern](backtest-ignores-configured-pattern.md)
- [An unchecked offset became the only accepted range](bad-offset-after-upgrade-blocks-healthy-hours.md)
- [A column with many categories hid new rows from `is_in_sample`](categories-hide-new-rows.md)
- [Closing a site delayed every window](closed-site-delays-windows.md)
- [A cluster's backtest never ended at an hour with missing files](cluster-backtest-hangs-on-missing-files.md)
- [A cluster's sweep with a window reported changed data](cluster-sweep-reports-changed-data.md)
- [A column times 10 passed the gate](column-times-ten-passes-gate.md)
- [A column that varied only beyond float32 may become constant](constant-beyond-float32-passes.md)
- [Without a root, every hour of `latest` counted as the same rows (partly open)](constant-name-counts-as-same-rows.md)
- [Copied rows of click rates were published](copied-click-rates-pass.md)
- [The model's own rows are out of sample after a small correction (open)](corrected-column-counts-as-new-rows.md)
- [A single CSV file held out other rows with several workers](csv-holdout-depends-on-worker-count.md)
- [A column whose majority value changed every hour passed with a default value](cyclic-column-passed-with-default-value.md)
- [A column whose majority value had changed passed with smaller units](cyclic-column-passed-with-smaller-units.md)
- [After a revert, one damaged old entry blocked every new hour](damaged-old-entry-blocks-retrains-after-revert.md)
- [A date that denied access blocked every window](denied-date-directory-blocks-window.md)
- [Categories that begin to determine the label look like duplicates (no fix is possible)](deterministic-categories-look-like-duplicates.md)
- [Healthy hours were rejected once a sampling offset was dropped](dropped-sampling-offset-looks-like-lost-clicks.md)
- [An empty file excused a site that was down](empty-file-of-down-site-passes-gate.md)
- [A campaign that had ended made a first window's ids look shuffled](ended-campaign-rejects-first-window.md)
- [A revert to an expired version left a site retired](expired-revert-keeps-site-retired.md)
- [After a revert to an expired version, a 10-fold change of units stayed accepted](expired-revert-keeps-tenfold-units.md)
- [After a revert to an expired version, names without an order got healthy hours rejected](expired-revert-loses-baseline-of-unordered-names.md)
- [A revert to an expired version required a site that had left the configuration](expired-revert-requires-removed-site.md)
- [An hour whose own retrain had failed shortened the window](failed-hour-shortens-window.md)
- [Windows skipped a snapshot after the cause of its failure had been repaired](failed-retrain-excludes-repaired-snapshot.md)
- [A retrain that started again after a failover lacked the published Hessian](failover-and-changed-file-reject-healthy-hour.md)
- [A fault in a first hour or a new column passes (no fix is possible)](fault-of-first-hour-passes.md)
- [A window's first midnight was rejected (open)](first-midnight-is-rejected.md)
- [A first window ignored an offset that corrects for sampling (partly open)](first-window-ignores-sampling-offset.md)
- [A first window keeps an hour with a column times 10](first-window-keeps-column-times-ten.md)
- [A cluster's first window of two keeps an inverted hour](first-window-of-two-keeps-inverted-hour.md)
- [An automatic follow-up keeps the verdicts of the partial retrain](follow-up-keeps-partial-verdicts.md)
- [Counts that were multiplied by a fraction get too low a default `id_l2` (open)](fractional-factor-lowers-default-id-l2.md)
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
- [The gate rejected the correction of an id model's snapshot](gate-rejects-correction-of-id-model.md)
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
- [A few rows with most impressions can make a published model worse (no fix is possible)](heavy-rows-of-click-rates-pass.md)
- [The held-out log-loss counted no row above 600](held-out-log-loss-clips-margins.md)
- [A holdout made new rows count as in sample](holdout-made-new-rows-in-sample.md)
- [A holdout without clicks disabled the loss check](holdout-without-clicks-disables-loss-check.md)
- [A window of an id model without dense features ended in an internal error](id-window-without-dense-features.md)
- [The range of large integers was read from another site's files](integer-range-reads-another-site.md)
- [One invalid file in the first hour gets healthy hours rejected (open)](invalid-first-file-blocks-healthy-hours.md)
- [After a lasting shift of one column, all columns were judged by the hour before it](lasting-shift-freezes-profiles.md)
- [A late older hour made a retired site required again](late-older-hour-undoes-site-retirement.md)
- [The rows of a late site entered windows without a verdict](late-site-enters-window-without-verdict.md)
- [Clicks that are lost during a sale pass the gate (open)](lost-clicks-during-sale.md)
- [A moderately wrong offset passes (open)](moderately-wrong-offset-passes.md)
- [New categories in several columns make a healthy hour unfit (open)](new-categories-of-several-columns-are-rejected.md)
- [Enabling a holdout got a healthy id model rejected](new-holdout-rejects-id-model.md)
- [A new model applied the present sampling rate to hours of another rate](new-model-applies-new-sampling-rate-to-old-hours.md)
- [A new model did not see the sampling rates of a model with long settings](new-model-applies-new-sampling-rate-with-long-settings.md)
- [A new model forgot the sampling rates of other models with their records](new-model-forgets-expired-sampling-rates.md)
- [New rows under the name in service counted as in sample](new-rows-count-as-in-sample.md)
- [An hour with a ninth of the rows of click rates is published](ninth-of-click-rates-passes.md)
- [One row without a partition disabled all site checks](null-partition-row-disables-site-checks.md)
- [One extreme cell made every window fail](one-extreme-cell-fails-every-window.md)
- [One hour in former units discarded a healthy window](one-hour-in-former-units-discarded-window.md)
- [One sentinel cell got every window rejected](one-outlier-gets-every-window-rejected.md)
- [One hour with cross-site copies erased a site's history](one-replicated-hour-erases-site-history.md)
- [One row raised the default `id_l2` 133-fold](one-row-raises-default-id-l2.md)
- [After a restore, another model's mistaken sampling rate overrode the model's own](other-model-overrides-own-rate-after-restore.md)
- [Another model's sampling rate made a window skip healthy hours](other-model-rate-empties-window.md)
- [One experiment's sampling rate shortens another model's long window](other-model-rate-shortens-long-window.md)
- [A snapshot with another form of name erased the sampling rates](other-name-form-erases-sampling-rates.md)
- [An outage of a small site got a healthy hour rejected](outage-of-small-site-gets-healthy-hour-rejected.md)
- [A retrain that an override restarted was still rejected](override-during-retrain-is-ignored.md)
- [After a partial first hour, every complete hour was rejected](partial-first-hour-gets-complete-hours-rejected.md)
- [A partial first model can mispredict the missing site (no fix is possible)](partial-first-model-mispredicts-missing-site.md)
- [A wrong sampling rate outlasted its promotion's or its revert's correction](promoted-sampling-rate-is-overridden.md)
- [After a partial first hour, wrong units were published and adopted (partly open)](provisional-units-accept-bad-hour.md)
- [A distant default value in under 2% of the rows passes](rare-default-value-passes.md)
- [A rare, valid, high value was rejected in every later hour](rare-high-bid-was-rejected.md)
- [A model ignored the sampling rates between two of its own snapshots](rate-between-own-snapshots-is-ignored.md)
- [A rejected hour set the offset's range](rejected-hour-sets-offset-range.md)
- [A column that left the files got every later hour rejected if `features` had named it](removed-column-rejects-every-hour.md)
- [In a window of three or more, renumbered ids count as shuffled (open)](renumbered-ids-count-as-shuffled.md)
- [A repeated sweep advised a promotion that was refused](repeated-sweep-advises-refused-promotion.md)
- [Replaced units accepted any change of a newer column](replaced-units-accept-change-of-new-column.md)
- [After a site was resumed, healthy hours were rejected for a default value (partly open)](resumed-site-counts-as-default-value.md)
- [Retention let a repetition undo a revert if it kept an unfit hour](retention-lets-repetition-undo-revert.md)
- [A revert deleted the verdict on rewritten files](revert-deletes-verdict.md)
- [No revert reached a model whose original entry was lost](revert-fails-after-lost-source-entry.md)
- [After a revert to an expired version, the gate judged by the withdrawn mistake](revert-to-expired-version-keeps-withdrawn-baseline.md)
- [A revert to a very old version gets healthy hours rejected](revert-to-old-version-loses-baseline.md)
- [A revert to a renewal kept the baseline of the withdrawn model](revert-to-renewal-keeps-overridden-baseline.md)
- [Late labels in older hours removed them from an id model's window](rewritten-hours-leave-id-window.md)
- [An older hour that was rewritten on the workers' disks kept its acceptance](rewritten-shard-keeps-its-acceptance.md)
- [A repetition that was running during a revert published the reverted hour](running-repetition-undoes-revert.md)
- [A sale in a first window of two makes the other hour unfit (no fix is possible)](sale-in-first-window-of-two.md)
- [A second override forgot the original units](second-override-forgets-original-units.md)
- [`served_evaluation.row_count` omitted a file whose weights are all 0](served-row-count-omits-zero-weight-file.md)
- [A shift that two hours shared stayed in later windows](shift-of-two-hours-stays-in-windows.md)
- [A shifted first hour of a new offset column blocked all healthy hours](shifted-new-offset-blocks-healthy-hours.md)
- [Shuffled click rates passed in an hour of a few hundred rows](shuffled-click-rates-pass.md)
- [Shuffled ids passed in a first window (open)](shuffled-ids-pass-in-first-window.md)
- [Losing a site and the leader got every later hour rejected](site-loss-during-retrain-rejects-later-hours.md)
- [A verdict on a part of a snapshot outlasted an outage](site-outage-leaves-permanent-units-verdict.md)
- [A site that had lost nearly all of its rows passed the gate](site-with-three-rows-passes-gate.md)
- [The default `id_l2` depended on the division into files](small-file-changes-default-id-l2.md)
- [An id model of a much smaller hour can pass although it is worse (open)](small-hour-of-id-model-passes.md)
- [With few clicks for each feature, worse models pass (no fix is possible)](small-hours-differ-by-chance.md)
- [One small unread file excused the loss of a whole site](small-unread-file-excuses-lost-site.md)
- [Every smaller hour of click rates was rejected after drift (partly open)](smaller-drifted-click-rates-are-rejected.md)
- [A smaller hour of drifting ids was rejected (partly open)](smaller-hour-of-drifting-ids-is-rejected.md)
- [New rows of a stratified sample counted as in sample](stratified-new-rows-count-as-in-sample.md)
- [A flag that is stuck at 0 passes (no fix is possible)](stuck-flag-passes.md)
- [One site's outage after another's got complete hours rejected](successive-site-outages-reject-replicated-hour.md)
- [The sampling rate of a superseded retrain was forgotten](superseded-retrain-loses-sampling-rate.md)
- [After a table's compaction, a sweep with an overlapping grid always failed](sweep-fails-after-compaction.md)
- [Without a root, a sweep missed a correction between its candidates](sweep-without-root-misses-correction.md)
- [`train --window` hung on an absent shard of an older snapshot](train-window-hangs-on-absent-older-shard.md)
- [The window of `train` read another advertiser's rows](train-window-reads-another-advertiser.md)
- [`train --window` skipped marked snapshots whose manifests had another weight](train-window-skips-snapshots-with-manifests.md)
- [A truncated hour of click rates was published](truncated-hour-of-click-rates-passes.md)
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
- [A window of one accepts other units (no fix is possible)](window-of-one-accepts-other-units.md)
- [A model with a window of one dropped the stored units](window-of-one-drops-units.md)
- [A window of two kept an inverted hour](window-of-two-keeps-inverted-hour.md)
- [A window did not await the only shard with clicks of its newest snapshot](window-omits-newest-click-shard.md)
- [A window takes another advertiser's snapshots](window-varies-constant-partition.md)
- [A window waited without end for the expired shards of an older snapshot](window-waits-for-expired-shards-of-older-snapshot.md)
- [Windows kept skipping the hours that lacked a withdrawn feature](withdrawn-feature-keeps-healthy-hours-skipped.md)
- [One outage removed a snapshot from all later windows](worker-outage-skips-snapshot-in-later-windows.md)
- [The hour after an ungated publication has no check for default values](ungated-hour-clears-profiles.md)
- [After a site was resumed, hours without its rows were published as complete (partly open)](suspension-retires-site.md)
