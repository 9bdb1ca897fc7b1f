# An unused `variant` column made an Iceberg table unreadable (open through a catalog)

**Found by.** A model that wrote none of the code, testing tables of format version 3.

**Symptom.** `train --features x,y` exited 1 with Pydantic's message about another column's type, `variant`.

**Cause.** PyIceberg 0.12 cannot parse that type, and refuses the whole metadata file.

**Fix.** For a directory or a metadata file, `load_table` omits such fields from the schemas before PyIceberg parses them, also lists, maps and structs
of only variants. Their stored columns are then ignored like dropped ones.

**Still open.** A catalog's client parses the metadata itself, so an `iceberg://` root still fails. Not tried.

**Tests.** `tests/datasets/tables/test_variant_columns.py`, with an expected failure for the catalog. Its files store a variant as a plain struct,
without Parquet's `VARIANT` annotation. No file that Spark wrote was read.

**Cost.** The metadata of such a table is parsed twice. Not measured.
