# One flipped bit in a Puffin footer brings deleted rows back (open)

**Found by** a model that wrote none of the code, testing [the check of deletion vectors](iceberg-vector-checksum-is-ignored.md).

**Symptom.** With one flipped bit in `referenced-data-file`, 10,000 rows were trained on instead of 5,000, with exit status 0.

**Cause.** The footer has no checksum. The vector then names an unknown file, and `IcebergLog.list_files` takes the real one to have no deleted rows.

**Not tried.** Comparing each vector with the `referenced_data_file` and the `record_count` of its manifest's entry.

**Test.** `test_flipped_bit_in_a_puffin_footer_restores_no_deleted_row` in `tests/datasets/tables/test_log_features.py` is an expected failure.
