# An empty Iceberg deletion vector makes its table unreadable (open)

**Found by** a model that wrote none of the code, testing table formats.

**Symptom.** Reading the table failed with Arrow's error. No real writer was shown to write such a vector.

**Cause.** PyIceberg cannot infer the type of a vector without rows.

**Not tried.** No fix was attempted.

**Test.** `test_empty_iceberg_deletion_vector_deletes_no_row` in `tests/datasets/tables/test_log_features.py` is an expected failure.
