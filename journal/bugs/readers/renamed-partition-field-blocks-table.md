# After an Iceberg partition field was renamed, no partition could be trained

Found by a model that wrote none of the code, testing connectors.

**Symptom.** Every partition was refused, because some earlier file "has an earlier partition spec".

**Cause.** The fields of different specs were matched by name.

**Fix.** They are matched by source column and transform, which determine the values. A file has its value under each name that such a field still holds.

**Test.** `test_renamed_iceberg_partition_field_selects_earlier_and_later_files` in `tests/datasets/tables/test_partition_values.py`.

**Cost.** Not measured.
