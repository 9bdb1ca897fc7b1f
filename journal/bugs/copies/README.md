# Bugs: copies and manifests

- [Absent files of a manifest left the denominator](absent-manifest-files-leave-denominator.md)
- [Without a root, an absent shard counted as a correction](absent-shard-counts-as-correction.md)
- [A file that was added on a worker's disk during the rounds kept the old encoding](added-file-keeps-old-encoding.md)
- [One bad sector excluded a whole worker](bad-sector-in-unused-column-excludes-worker.md)
- [A candidate blocked the next cycle of a recurring name](candidate-blocks-next-cycle.md)
- [Rows counted twice after a compaction during a retrain](compaction-counts-rows-twice.md)
- [A copy with the root's times was taken for the root](copy-with-preserved-times.md)
- [A correction was missed while the final listing waited for another worker](correction-during-final-listing-is-missed.md)
- [Without a root, the correction of a partial model was refused](correction-of-partial-model-is-refused.md)
- [A window skipped a dated snapshot that had a declared time](declared-time-drops-window-snapshot.md)
- [Decoded bytes were not compared if the task had no block list](decoded-bytes-are-not-compared-without-blocks.md)
- [A delayed retrain took the next period's files](delayed-retrain-takes-next-cycle.md)
- [A deleted file stayed in the cached table](deleted-file-stays-in-cached-table.md)
- [Files that were deleted during a retrain left its denominator](deletion-during-retrain-shrinks-denominator.md)
- [Rows that left an emptied or an exactly counted shard counted twice](emptied-shard-counts-rows-twice.md)
- [Two equal stale copies were trained on](equal-stale-copies.md)
- [A failed request kept its files from a later logical time](failed-request-blocks-next-time.md)
- [A moved file counted twice if the leader had not seen its arrival](file-moved-to-late-shard-counts-twice.md)
- [Files that an outdated manifest lacked were dropped](file-outside-manifest-is-dropped.md)
- [A follow-up declared a partial model complete](follow-up-completes-partial-model.md)
- [A follow-up declared full coverage without the rows that a disk had lost](follow-up-declares-lost-rows-complete.md)
- [One hour with a cross-site copy disabled a site's checks in later hours](former-copy-holder-disables-site-checks.md)
- [A growing copy of a 1% shard restarted the retrain](growing-copy-restarts-retrain.md)
- [A half-written first snapshot was published (partly open)](half-written-first-snapshot-is-published.md)
- [A designated worker's hung disk blocked its standby](hung-designated-disk-blocks-standby.md)
- [Of two copies with different sizes, the larger was trained on](larger-stale-copy-is-trained-on.md)
- [Late files beside a shard's fingerprint were dropped silently](late-files-beside-shard-fingerprint-are-dropped.md)
- [A late shard removed other shards' lost files from the coverage](late-shard-erases-lost-files.md)
- [A later request made a failover give up a lost file](later-request-gives-up-lost-file.md)
- [A local site root disabled the ETags of another site](local-site-root-disables-etag-identity.md)
- [`manifest` lists a schedule's marker as a shard](manifest-lists-marker-as-shard.md)
- [The marker's identity in a listing's digest caused two bugs](marker-key-changes-listing-digest.md)
- [A file that moved between two listings counted twice, or not at all](moved-file-counts-twice-before-next-listing.md)
- [A manifest of format 1 or 2 did not reveal a corrupt response (partly open)](old-manifest-misses-corrupt-response.md)
- [Another logical time erased a delayed retrain's registration](other-time-erases-registration.md)
- [The pilot fitted chunks that had not been verified](pilot-fits-unverified-chunks.md)
- [A pool trained on a sole stale copy](pool-trains-on-sole-stale-copy.md)
- [A second model trained on a corrupt copy through an unverified preload](preloaded-columns-skip-verification.md)
- [Without a root, the previous cycle's marker completed a half-written shard](previous-marker-completes-half-written-shard.md)
- [Without a root, a recurring name published the previous cycle's files](recurring-name-republishes-old-files.md)
- [A disk that was refilled marker first defined a shorter shard](refilled-disk-defines-shorter-shard.md)
- [Without a root, restored files counted as a correction after a rejected attempt](rejected-attempt-makes-repetition-a-correction.md)
- [Columns that failed verification stayed in shared tiles](rejected-columns-stay-in-shared-tiles.md)
- [A repaired copy kept its shard invalid](repaired-standby-copy-keeps-shard-invalid.md)
- [After a failover, a standby supplied the files from before a requested correction](repeated-listing-answers-joined-request.md)
- [A repeated read did not compare the gate's columns](repeated-read-omits-gate-columns.md)
- [A repeated request hid a correction that was submitted during it](repeated-request-hides-correction.md)
- [With a manifest, a worker's restart stalled the round](restart-with-manifest-stalls-round.md)
- [After a restore, a recurring name published the previous cycle's files](restore-forgets-previous-cycle.md)
- [Without a root, the resubmission of a corrected snapshot trained nothing](resubmission-ignores-correction.md)
- [A retrain published rows that had been replaced on a worker's disk](retrain-publishes-replaced-rows.md)
- [With a manifest of row counts only, a stale copy with other file names failed the retrain](row-count-manifest-joins-two-listings.md)
- [A checksum file counted as rsync's, and rsync's `.gz` file did not](rsync-names-are-misclassified.md)
- [A change between a fingerprint's samples passed](sampled-fingerprint-misses-change.md)
- [Only one model could train on a recurring name](second-model-is-refused-recurring-files.md)
- [A shard's worker trained on a file that a job had removed](shard-worker-trains-on-removed-file.md)
- [A shared load's failed verification missed a member](shared-load-failure-misses-a-member.md)
- [A window that had lost an older snapshot counted as a correction](shorter-window-counts-as-correction.md)
- [A site's manifest was ignored unless every site had one](site-manifest-is-ignored.md)
- [One slow disk with 1% of the rows blocked every round](slow-disk-blocks-every-round.md)
- [A shard worker's sole stale copy was trained on](sole-stale-copy-of-shard-worker.md)
- [A staging entry in a shard without files was missed](staging-in-shard-without-files-is-missed.md)
- [A rejected copy decided the categories](stale-copy-decides-encoding.md)
- [A stale copy whose files had other names passed the manifest](stale-copy-with-other-names-passes-manifest.md)
- [A truncated file in the root overrode the manifest](stale-root-file-overrides-manifest.md)
- [A standby supplied a shard's files from before a correction](standby-supplies-files-before-correction.md)
- [A superseded request's files were mixed into the next time](superseded-request-mixes-cycles.md)
- [A throttled listing was taken for an empty one](throttled-listing-with-manifest-omits-files.md)
- [A throttled listing undid a revert](throttled-listing-with-manifest-undoes-revert.md)
- [`train` ignored the manifest](train-ignores-manifest.md)
- [A truncated copy set the coverage's denominator](truncated-copy-sets-coverage-denominator.md)
- [Two delayed models kept each other from giving up a file](two-models-keep-lost-file.md)
- [A window assigned the next cycle's files to the last one](window-blocks-next-cycle.md)
- [A new leader's lagging mirror undid a correction](lagging-mirror-undoes-correction.md)
- [A failover lost the follow-up for a designated worker's correction](failover-misses-shard-correction.md)
- [A follow-up dropped an older snapshot that was being rewritten](follow-up-drops-rewritten-snapshot.md)
- [A cancelled request ended the watch for an earlier snapshot's correction](queued-retrain-ends-correction-watch.md)
