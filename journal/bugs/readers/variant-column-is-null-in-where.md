# `IS NULL` on a Delta `variant` column selected every row

**Found by** a model that suspected it from the code. A test then reproduced it.

**Symptom.** `where payload IS NULL` trained on 3,000 of 3,000 rows, of which half had a value, without an error.

**Cause.** The column mapping listed the variant without fields, so the reader omitted its stored struct. `where` reads a mapped column that a file lacks as an added one, which is null.

**Fix.** The mapping omits variants and structs of only variants, [as for Iceberg](variant-column-blocks-iceberg-table.md), so `where` refuses the name.

**Test.** `test_delta_variant_column_is_ignored_and_not_read_as_null` in `tests/datasets/tables/test_variant_columns.py`. No file that Spark wrote was read.

**Cost.** The mapping is part of a snapshot's digest, which therefore changes once for such a table.
