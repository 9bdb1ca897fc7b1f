# Decoded bytes were not compared if the task had no block list

**Found by** a model that was fixing the shared tiles, reading `SplitVerification`.

**Symptom.** With a sequential fingerprint, a corrupt response that decoded gave a model that differed from the independent solver's.

**Cause.** If the task's blocks could not decide, a separate read verified the file, and the bytes that had been decoded were compared with nothing.

**Fix.** They are compared with the blocks of that separate read. If that read itself contradicts the fingerprint of a remote file, it is repeated once before the mismatch is recorded.
Sampled and shard fingerprints have no hash of every page, so they still cannot detect such a response.

**Tests.** `tests/readers/test_read_faults.py`: `test_corrupt_response_that_decodes_is_compared_with_a_sequential_fingerprint`, and the generated test of that file.

**Cost.** Such a load also reads the rest of the blocks that it has touched, and a remote file that really differs is hashed twice. Not measured. No format changes.
