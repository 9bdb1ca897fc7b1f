# A column that left the files got every later hour rejected if `features` had named it

**Found by** a model that wrote none of the code, comparing this release with 0.3.0. The column `score` left the files, so
`--features a,b,score` became an input error. With `--features a,b`, the gate rejected that hour and each later one: "the settings
omit its column 'score'". The same files were published without `features`, and by 0.3.0. An offset column did the same.

**Cause.** The leader knew only the selected columns. Once `features`, `exclude`, `weight` or `offset` had changed, it took every
lost column for one that the settings omit, and [charged its worth](gate-scores-model-in-service-without-its-features.md).

**Fix.** The read of the schemas that finds the features also returns the other columns, on the leader or on the workers. A lost
column or offset is charged only if one of those files of the newest snapshot has it, in any case of letters. If no node has reported a
schema, it is charged as before.

**Tests.** `tests/validation/test_unselected_columns.py`, and the tests in `test_substitute.py` whose names contain `has_left`.
A dropped column that the files have is still rejected, and so is an hour with lost clicks or too few rows.

**Cost.** A worker's inventory has one more field, with the names of the unselected columns. No further file is read, and no stored
format changes.

**Still open.** Each of these needs one override.

- The request also drops a column that the files have. The gate values that column by the lost information too, which includes
  what the absent one took: a worthless column was charged 12%. That bound is what protects a column that separates the labels, so I
  kept it. `test_substitute.py` has the expected failure.
- The offset leaves the files, and the model in service has no stored constant for it, as just after an upgrade. Its mean would have to
  stand in, which [predicts too few clicks](gate-publishes-bad-hour-beside-absent-column.md).

Closed by [scoring the model in service exactly](../../decisions/gate-exact-comparison.md).
