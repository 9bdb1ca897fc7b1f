# Leaders resigned in turn on mirrors of the same files

**Found by** a model that wrote none of the code, testing the [handover of a stale leader](stale-mount-blocks-publication.md). Each replica had its own copy of
the root, two retrains waited for markers, and the copies' modification times differed by a second. There were 5 resignations in 120 s.

**Cause.** Modification times of different copies were compared, also those of a table's log. The successor was chosen for one snapshot, although it was behind for another.

**Fix.** A snapshot's view is a digest of its paths, its sizes and the last 4 KiB of one file; for a table, of the partition's paths. The successor must have the
majority's view of every awaited snapshot.

**Limit.** A rewrite that keeps all of those is not detected.

**Test.** `test_mirror_with_other_times_is_not_stale`, `test_stale_mount_of_a_table_is_found_among_mirrors` and
`test_leader_stays_if_each_replica_differs_for_one_snapshot` in `tests/nodes/coordinator/test_stale_mount.py`.

**Cost.** A snapshot that has its marker is listed too while a retrain waits for it (not measured).
