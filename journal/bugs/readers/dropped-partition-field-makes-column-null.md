# Dropping an Iceberg partition field made its column null in files that do not store it

Found by a model that wrote none of the code, testing connectors.

**Symptom.** In a migrated table of format 1, `--where "country = 'de'"` trained on 1,000 of 5,000 rows, without an error.

**Cause.** That format replaces a dropped field by a void one of the same name, which hid the earlier spec's values.

**Fix.** That of [a renamed column](renamed-partition-column-is-null.md): an identity field of a file's own spec always gives its source column's value.

**Test.** The case `field dropped` of `test_identity_column_has_its_partition_value_in_files_that_do_not_store_it`.

**Cost.** None.
