# One flipped bit in a Puffin footer brought deleted rows back

**Found by** a model that wrote none of the code, testing [the check of deletion vectors](iceberg-vector-checksum-is-ignored.md).

**Symptom.** With one flipped bit in `referenced-data-file`, 10,000 rows were trained on instead of 5,000, with exit status 0.

**Cause.** The footer has no checksum. The vector then named an unknown file, and `IcebergLog.list_files` took the real one to have no deleted rows.

**Fix.** Each manifest entry selects its vector by `content_offset`, and the table is refused unless the vector has the entry's `referenced_data_file` and `record_count`.
A vector of a removed data file still matches its entry, and is ignored.

**Measured.** A footer had a live, a superseded and a dangling vector. Of 1,708 flipped bits, 170 changed the deleted rows before the fix, and none after it.

**Tests.** `test_flipped_bit_in_a_puffin_footer_restores_no_deleted_row` and the two after it in `tests/datasets/tables/test_log_features.py`.
Their manifests now have the fields of format version 3. No file that Spark wrote was read.

**Cost.** A manifest with deletion vectors is read twice, because PyIceberg omits those fields. Not measured. An entry without them, which the specification forbids, is refused.
