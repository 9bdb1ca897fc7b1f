# A half-written first snapshot was published (partly open)

It was a known limit of release 0.3.0. A model that wrote none of the code reproduced it: with `require_marker = false`, 3 of
8 files were published with coverage 1 while Spark's `_temporary` held the rest.

**Cause.** Completeness was inferred only from earlier snapshots, and there was none.

**Fix.** A snapshot without a marker waits while it has a [staging entry](staging-in-shard-without-files-is-missed.md) of a running job,
and `train` refuses it. Without a manifest, it also waits for the file count that names such as `part-00002-of-00008` state.
`train` refuses such a directory too, so a deliberate sample needs `_SUCCESS`. [Hadoop's checksums](../completion/checksums-of-an-absent-part-are-ignored.md) also show an absent part.

**Why the rest has no fix.** Take one writer that has finished after three files, and another that has written the same three
and pauses before its fourth. The storage is identical in both cases, for as long as the pause lasts. `require_marker = false`
promises to train in the first case within a finite time, so any rule does the same in the second if the pause is longer.

| Rule | Why it is not used |
|---|---|
| Wait until no file has changed for some seconds | It delays every first retrain, and a longer pause passes |
| Wait while part numbers have gaps | Spark omits empty partitions, and the files 0 to 2 of 8 have no gap |
| Look for open files | It sees only local processes, and none is open between two files |
| Require a marker for the first snapshot | That is `require_marker = true`, the default of a deployment |

A file that appears before the publication restarts the retrain, and a repeated request afterwards trains on all files.

**Tests.** `test_snapshot_with_a_running_job_waits_for_its_marker` and `test_first_snapshot_waits_for_the_file_count_that_its_names_state`
in `tests/nodes/coordinator/test_listing_completeness.py`. `test_train_refuses_a_snapshot_that_has_only_its_first_part` in `tests/datasets/test_known_issues.py` is an expected failure.
So is `test_job_commit_does_not_complete_the_first_part_of_a_streaming_writer` there: under `job-commit`, a writer that stages nothing leaves the same files as a committed job.

**Cost.** One more listing of each directory of an unmarked snapshot, and of `train`'s input. Not measured. A cluster needs a
`_SUCCESS` file to train on a deliberate sample of files whose names state a count.

A deployment now [waits for the first snapshot's marker](../../decisions/shard-registrations.md#damage-that-equals-healthy-data). The limit remains for `cluster up` and `train`.
