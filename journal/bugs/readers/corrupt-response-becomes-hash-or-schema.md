# One corrupt response became a file's hash, schema or format

Found by a model that was reading the code, and reproduced in a test with an in-memory store, not on separate processes.

**Symptom.** After one corrupt response, a background hash or a preload reported another fingerprint, a sampled fingerprint made the file invalid, the search for
feature names raised an input error, and a Parquet part without a suffix was taken for CSV. The hashes and the format were cached.

**Cause.** Only loads and profiles repeated a remote read.

**Fix.** A remote result that nothing else confirms needs two equal reads: background hashes, those of `manifest --write`, and a schema that no other sampled file has.
A preload no longer supplies a remote file's hash. Every kind of fingerprint is read again after a new mismatch, and text needs two responses without Parquet's magic number.

**Tests.** In `tests/readers/test_read_faults.py`: `test_background_hash_is_not_that_of_a_corrupt_response`, `test_reported_hash_is_not_that_of_a_corrupt_preload`,
`test_corrupt_response_for_a_sampled_fingerprint_is_read_again`, `test_schema_is_read_again_after_a_corrupt_footer` and `test_corrupt_magic_number_does_not_make_a_part_text`.

**Cost.** Hashing a remote file without an expected fingerprint takes two reads instead of one, beside its preload. A snapshot of one remote file reads its schema twice. Not measured.
