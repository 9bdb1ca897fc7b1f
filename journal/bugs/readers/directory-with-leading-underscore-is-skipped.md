# A partition directory with a leading underscore was skipped

A model that wrote none of the code found it, varying the layout of a snapshot. With the directories `eu`, `us` and `_unknown`,
`train` and a cluster used 70% of the rows and stated coverage 1. The file `_unknown.parquet` was already refused.

**Cause.** A directory with a leading `_` was refused only if its name had `=` or a data suffix.

**Fix.** Where directories are named by plain values, that is, with no data file and no `KEY=VALUE` directory beside them, one with a leading `_` is
refused if it has a data file. Names for temporary files and tools' state, such as `_temporary` and `_checkpoints`, are still skipped.

Refusing every such directory was rejected. In the layouts of Spark and Hive a value cannot begin a name, and pipelines rely on `_`
to keep output such as `_quarantine` out of a table. Those snapshots would have stopped training after an upgrade.

**Tests.** `test_directory_that_may_be_named_by_a_value_with_a_leading_underscore_is_an_error` and the two after it in
`tests/readers/test_snapshots.py`.

**Cost.** `_backup` beside `eu` and `us` must be renamed to `.backup`. Such directories are now listed. Not measured.

**Replaced** by [one rule for such directories](../../decisions/table-metadata.md).
