# An Iceberg key mixed the values of two transforms

Found by a model that wrote none of the code, reading the code of the connectors.

**Symptom.** After the key `b` changed from 2 buckets to 4, the snapshot `b=1` had the files of bucket 1 of both.

**Cause.** Partition fields were identified by their name alone.

**Fix.** A field counts only if it has the source and the transform of the latest field of that name. Earlier files then lack the key, and a
snapshot that names it is refused with that cause.

**Test.** `test_iceberg_key_that_changed_its_transform_has_only_the_new_values`.

**Cost.** None.
