# A partition with only `_quarantine` was refused

A model that wrote none of the code found it, testing [the refusal of `_unknown`](directory-with-leading-underscore-is-skipped.md).
`train` and a cluster refused a Hive snapshot whose `region=us` held only `_quarantine/q.parquet`. It had trained before that change.

**Cause.** "No data file and no `KEY=VALUE` directory beside it" was also true for a directory with no visible entry.

**Fix.** Such a directory is checked only if another one at its depth holds only keyless partitions, as with `us/_other` and `eu/web`.

**Test.** `test_partition_with_only_a_directory_with_a_leading_underscore_is_skipped` in `tests/readers/test_snapshots.py`.

**Cost.** `us/_other/a.csv` beside `eu/a.csv` is skipped again, because only its name differs from `us/_quarantine/a.csv`. That case of
`test_directory_that_may_be_named_by_a_value_with_a_leading_underscore_is_an_error` is now an expected failure.

**Replaced** by [one rule for such directories](../../decisions/table-metadata.md).
