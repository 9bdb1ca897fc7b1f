# A backup without the list of replicas gave no notice

**Found by** a model that wrote none of the code, testing the fixes of backups and full disks. A stale replica without `history/replicas`
was backed up with no omission. Every data directory of an earlier release lacks that file.

**Cause.** A missing list was taken for a backup as the source, which needs no comparison.

**Fix.** If the source has a store beside its history and no list, the backup succeeds and says that it asked no replica. It cannot fail, because an upgrade
starts with such a backup. Likewise, a replica whose certificate the source's CA rejects, as after a rotation, counted as stopped. It now counts as running,
so the backup fails unless another replica answers.

**Tests.** `tests/storage/test_stale_sources.py`.

**Cost.** If a deployment with another CA, or with expired certificates, runs at the source's addresses, the backup needs `--skip-damaged`.
