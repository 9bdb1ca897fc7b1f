# `where` compared a promoted float in float32

Found by a model that wrote none of the code, testing the table readers.

**Symptom.** After a table's column was promoted from float to double, `bid > 0.1` selected 2,000 rows, and 3,000 after a rewrite of the same rows.

**Cause.** A literal is rounded to its column's precision, and the reader knew only the file's type.

**Fix.** The column mapping marks a double that is a float in one of Iceberg's schemas, or in Delta's `delta.typeChanges`. `where` widens its cells.

**Tests.** In `tests/datasets/tables/test_partition_values.py`: `test_where_compares_a_promoted_float_as_a_double` and
`test_where_compares_a_widened_delta_float_as_a_double`, whose widening commit the test writes itself.

**Cost.** The digest of a table with such a column changes once. Other tables keep theirs. A worker of 0.5.0 ignores the mark. With `where`, the mapping
is decoded once more for each file (not measured).

**Open.** By the code, a float32 file is still compared in float32 if the log has no record of a promotion, as after Iceberg's unused schemas have expired.
