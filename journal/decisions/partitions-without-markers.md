# Partitions without their own marker

Spark's `partitionBy("dt", "hour")` writes `_SUCCESS` in the table's root, and none under dynamic overwrite. With `require_marker = false`,
an hour of 2 files after one of 3 waited for ever. The listing cannot tell it from an hour whose third file is late.

| Option | Verdict |
|---|---|
| Compare no file counts | Trains on half-written hours, under a setting that refuses them today |
| Wait until the files have been unchanged for some time | A threshold that a stalled writer passes |
| Always accept a newer marker in a parent | Wrong for overlapping jobs, and for a copy that reaches the marker between two files of an hour |
| Declare the writer's protocol in `snapshots.completion` | Chosen. Each message about an absent marker of a request names it |

The declaration is applied in `has_marker`, so requests, windows, schedules and the check before publication agree. That costs a listing of the snapshot
where there was one request. `job-commit` looks only for staged files of its own partition, because the next hour's job is usually running.
Equal times count as complete, because S3 states whole seconds and a small job ends within one.

Two errors of the first version, both found by `tests/datasets/test_completion.py`:

- With `require_marker = false`, a snapshot that failed the declared check fell back to the comparison of file counts, and passed.
- A schedule without a pattern took `dt=2027-01-08` for a snapshot: a parent's marker is also newer than a whole day's files. It now needs a pattern.
