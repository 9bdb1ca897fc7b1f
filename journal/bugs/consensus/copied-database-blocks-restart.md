# An unconfirmed copy of etcd's database kept an intact cluster unavailable

**Found by** a model that wrote none of the code, testing [the marks of copied databases](etcd-crash-lets-paused-replica-outvote.md), which
caused all four.

| Symptom | Cause | Fix |
|---|---|---|
| With one full disk and one lagging replica, nothing was served | The full disk counted as a witness to wait for | A disk that cannot start counts as the faulty minority |
| All crashed just after a copy, and one disk returned old. Nothing was served again | With a copy present, every disk with data was awaited, but a lagging one never starts | A disk that ends before the copy's index is old, since the copy's owner lacked those entries and a majority had them. It is not awaited |
| One replica was dead, and the only witness paused for 35 s just after sending its database | The receiver timed out and restarted, which needs every replica | It keeps running, serves nothing, and compares until it is confirmed or contradicted. Time without a quorum does not count |
| No replica started on a file system without hard links, with a bare `EPERM` | The mark is a hard link | The error and the manual name that requirement. Ignoring it would disable the check silently |

**Failed attempt.** At first the copy compared without end. Each comparison appends to the log, so after 5,000 entries its own snapshot replaced the
copy's index, and the intact disk looked old. With timeouts of 0.05 s, a second review lost a confirmed write that way. The copy now stops after 300 comparisons,
which `test_unconfirmed_copy_stops_long_before_its_next_snapshot` shows.

**Test.** In `tests/storage/consensus/test_database_transfer.py`: `test_lagging_member_accepts_a_copy_while_the_third_disk_is_full`,
`test_unconfirmed_copy_is_accepted_only_if_no_second_original_remains`, `test_copy_waits_for_its_paused_witness_while_the_third_replica_is_dead` and
`test_file_system_without_hard_links_is_named`.

**Cost.** A corrupt database is trusted if a second disk is full and the third is behind the log, which is a majority of faulty disks.
