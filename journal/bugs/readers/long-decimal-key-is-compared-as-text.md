# A decimal partition key beyond int64 was compared as text

Found by a model that was fixing the table readers.

**Symptom.** `key > '2'` omitted the partition 100000000000000000001 of a Delta table, without an error.

**Cause.** A decimal that no int64 or float equals is passed to the reader as text, which the reader could not tell from a string key.

**Fix.** `FileMetadata.decimal_keys` names those keys, and `where` converts their text to a decimal.

**Test.** `tests/datasets/tables/test_partition_values.py::test_where_compares_a_long_decimal_key_with_a_quoted_number`.

**Cost.** The versions of such partitions' files change once, so they are read again. Other files keep theirs. A worker of 0.5.0 ignores the field.
The time was not measured.
