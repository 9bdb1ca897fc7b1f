# One corrupt response made an intact file invalid

**Found by** a model that wrote none of the code, testing concurrent models on real processes.

**Symptom.** One response for a compressed file was corrupt. The retrain failed with an input error, although the manifest's hashes matched the file.

**Cause.** After a decoding error, the worker hashed the file by a second read. That matched, so it blamed the content. The bytes that had failed were never compared. A corrupt footer also stayed in the cache of footers.

**Fix.** Those bytes are compared with the expected blocks, and a difference is a read fault. A load or a profile of remote files that cannot decode them is repeated once, with or without hashes.
Rows that were decoded before are never invalid in a later read. Every failure clears the cache of footers.

**Tests.** `tests/readers/test_read_faults.py`: `test_response_that_cannot_be_decoded_is_read_again`, `test_response_that_cannot_be_profiled_is_read_again` and `test_file_that_never_decodes_is_invalid`.

**Cost.** An invalid remote split is read once more, up to its error. Not measured. No format changes.
