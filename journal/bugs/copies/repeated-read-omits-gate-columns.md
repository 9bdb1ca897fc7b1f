# A repeated read did not compare the gate's columns

Found by a model that was reading the code, and reproduced in a test with an in-memory store, not on separate processes.

**Symptom.** Beyond memory, a corrupt response for a `segments` column passed in the second round, although the first read had matched the manifest.

**Cause.** A repeated read is compared with the first one's content hashes, which omit the segments and the corrections of the model in service.

**Fix.** A chunk's summary has a hash of both. It stays in the worker, so no stored hash changes.

**Test.** `test_repeated_read_of_a_segment_column_is_compared` in `tests/readers/test_read_faults.py`. No test corrupts a correction.

**Cost.** Hashing 1 byte for each segment and row, and 4 for a correction. Not measured.
