# The checksum of an Iceberg deletion vector was ignored

**Found by** a model that wrote none of the code, testing table formats.

**Symptom.** After one flipped bit, 30,000 deleted rows were trained on instead of 30,000 live ones, with exit status 0.

**Cause.** PyIceberg strips a vector's CRC-32 unread.

**Fix.** Each blob's length and CRC-32 are compared before it is decoded.

**Test.** `test_flipped_bit_in_an_iceberg_deletion_vector_is_refused` in `tests/datasets/tables/test_log_features.py`.

**Cost.** One CRC-32 of each vector (not measured).
