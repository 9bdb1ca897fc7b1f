# Columns that failed verification stayed in shared tiles

**Found by** a model that wrote none of the code, testing concurrent models on real processes.

**Symptom.** A second model needed one more column than the cache had, and one response for it was corrupt. The worker logged the mismatch, but the model was published with a gap of 2.0e-3.

**Cause.** A load appended its columns to the tiles of the verified siblings as it decoded them, before its verification. The failure cleared only its own chunks, and the retry took the column from a sibling.

**Fix.** Tiles are never widened. A model takes tiles that have all of its features, or reads all of them. `append_columns` and `adopt_wider_columns` are deleted.

**Tests.** `tests/readers/test_read_faults.py`: `test_retry_takes_no_column_that_failed_verification`, and the generated test of that file.

**Cost.** A model that starts after another has loaded, and has a feature that the other lacks, reads all its features and keeps its own copy, with or without verification.
Five such models in sequence took 2.7 reads in `test_shared_reads.py`, against less than 1.2. No format changes.
