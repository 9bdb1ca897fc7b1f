# Integers beyond 2^53 were refused on a worker that had only a few of them

**Found by.** It was the stated cost of [an earlier fix](small-file-refuses-timestamps.md).

**Symptom.** 1,003 nanosecond timestamps trained from one directory. With the last 3 on a shard worker of their own, the retrain failed.

**Cause.** Each worker judged whether float64 can hold a column's differences, from the files that it could see.

**Fix.** No reader refuses such integers, or reads other files to judge them. It reports a span whose range is too narrow as a convention.
In the round that ends the retrain, the leader refuses the column if its range over all rows is too narrow as well. A constant column passes.

**Tests.** `tests/nodes/coordinator/test_known_issues.py::test_shard_with_few_nanosecond_timestamps_is_trained_on`, and
`test_integers_that_float64_rounds_are_refused_in_any_layout` in `tests/cli/test_partitioning.py`.

**Cost.** Such a column is refused after the last round, and no longer while loading, so the error names no file. An earlier round may lack
the splits that widen the range. In a window, the range is that of all its snapshots. A split's summary can hold the new convention `rounded_integers`.
