# Bugs: complete snapshots and markers

- [A killed job's staging directory blocks an hour whose rerun has committed](abandoned-staging-blocks-hour.md)
- [Two sites that rewrote `latest` at alternate due times stopped its schedule](alternating-sites-starve-latest.md)
- [On Azure, a fast local clock hides a rewrite within one second](azure-version-depends-on-local-clock.md)
- [With an `iceberg://` root, markers were never found (partly open)](catalog-root-finds-no-marker.md)
- [With an `iceberg://` root, a request for an incomplete partition was refused](catalog-root-refuses-incomplete-partition.md)
- [A snapshot passed although the checksums of an absent part showed the gap](checksums-of-an-absent-part-are-ignored.md)
- [`snapshots.completion` stands for `label_marker`, so a model trains on incomplete labels](commit-stands-for-label-marker.md)
- [A compaction of misdated rows completed the open hour](compacted-misdated-rows-complete-hour.md)
- [`snapshots.completion` accepts a half-written hour while its job is visible](completion-accepts-half-written-hour.md)
- [A marker that never changes blocks `latest` (open)](constant-marker-blocks-latest.md)
- [Ignoring a constant marker completed a half-written cycle](constant-marker-completes-half-written-cycle.md)
- [An unfinished retrain published files that were written for the next time's request](earlier-retrain-takes-rewrite-for-next-request.md)
- [An empty `_temporary` removes finished hours from a window](empty-temporary-shrinks-window.md)
- [Files that only a failed request has listed cannot be trained at a later time](failed-request-spends-files.md)
- [With a tag on an old Iceberg snapshot, a misdated row completed the open hour](iceberg-tag-lets-misdated-row-complete-hour.md)
- [`_impala_insert_staging` in the table's root is ignored](impala-staging-in-root-is-ignored.md)
- [Without a root, `label_marker` is accepted and ignored](label-marker-is-ignored-without-a-root.md)
- [A late partition that `where` cannot match blocks the model](late-partition-blocks-another-countrys-model.md)
- [`latest` never publishes if a due time falls between two sites' rewrites](latest-starves-between-sites.md)
- [`manifest --write` declares a half-written hour complete](manifest-completes-half-written-hour.md)
- [`manifest --write` declares a snapshot complete that is still in staging](manifest-completes-snapshot-in-staging.md)
- [`manifest` refuses a leftover `_temporary` beside a custom marker](manifest-ignores-custom-marker.md)
- [With a root of manifests, a recurring name published the previous day's files (partly open)](manifest-root-publishes-previous-cycle.md)
- [The next cycle's files counted as a correction of a recurring name (partly open)](next-period-counts-as-correction.md)
- [On a root, yesterday's marker completed a half-written hour](old-root-marker-completes-unlisted-cycle.md)
- [The previous cycle's `_SUCCESS` completes a recurring name after its first new file](previous-marker-completes-recurring-name.md)
- [Under a recurring name, the first site to finish publishes with the other sites' old files](recurring-name-takes-old-files-of-a-late-site.md)
- [Left-over checksums made a complete directory incomplete](stale-checksums-refuse-complete-directory.md)
- [On a table, the schedule of a model with `label_marker` never publishes](table-schedule-ignores-label-marker.md)
- [The files of a cycle that no retrain had listed passed as new](unlisted-cycle-passes-as-new.md)
- [One committed file hid all staged files with UUID names](uuid-names-hide-staged-files.md)
- [A window of a whole cycle records the next period's files as the previous cycle's](window-claims-files-of-next-period.md)
- [With recurring names, a window takes the previous day's files of a missed hour](window-takes-files-of-previous-cycle.md)
- [On workers' disks, a returning shard or a window takes the next period's files (partly open)](workers-disks-supply-next-period.md)
- [A sibling `dt=0000-00-00` fails every window](zero-date-refuses-window.md)
- [A follow-up published the files of a cancelled retrain (partly open)](follow-up-takes-files-of-ended-time.md)
