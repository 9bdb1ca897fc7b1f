# Bugs: complete snapshots and markers

- [On Azure, a fast local clock hides a rewrite within one second](azure-version-depends-on-local-clock.md)
- [`snapshots.completion` stands for `label_marker`, so a model trains on incomplete labels](commit-stands-for-label-marker.md)
- [`snapshots.completion` accepts a half-written hour while its job is visible](completion-accepts-half-written-hour.md)
- [Without a root, `label_marker` is accepted and ignored](label-marker-is-ignored-without-a-root.md)
- [A late partition that `where` cannot match blocks the model](late-partition-blocks-another-countrys-model.md)
- [`manifest --write` declares a snapshot complete that is still in staging](manifest-completes-snapshot-in-staging.md)
- [Under a recurring name, the first site to finish publishes with the other sites' old files](recurring-name-takes-old-files-of-a-late-site.md)
- [On a table, the schedule of a model with `label_marker` never publishes](table-schedule-ignores-label-marker.md)
- [With recurring names, a window takes the previous day's files of a missed hour](window-takes-files-of-previous-cycle.md)
