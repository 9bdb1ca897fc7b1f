# A manifest of format 1 or 2 did not reveal a corrupt response (partly open)

Found by a model that was reading the code, and reproduced in a test with an in-memory store, not on separate processes.

**Symptom.** With a sampled fingerprint, a response with 4 KiB of zeros was decoded, and the model had another optimum.

**Cause.** Sampled and shard fingerprints are checked by a read of their own, and have no page hashes with which to compare the decoded bytes.

**Fix.** The decoded pages of such a remote file are requested again, and a difference is a read fault. That includes the files of a shard other than the first, which alone carries its fingerprint.

**Tests.** `test_corrupt_response_that_decodes_is_detected_with_a_sampled_fingerprint` in `tests/readers/test_read_faults.py`, and on separate processes
`test_corrupt_response_for_a_later_file_of_a_shard_with_one_fingerprint_is_read_again` in `tests/readers/test_store_outages.py`.

**Cost.** The selected columns of those files are transferred twice. Not measured. Rebuilding the manifest ends that.

**Open.** Damage that every response repeats, outside the samples, has the fingerprint of the intact file, so nothing can reveal it.

**Since 0.6.** Sampled and shard fingerprints verify nothing ([holders](../../decisions/holders.md)), so the second request is gone, and such a manifest protects a read no more than
none does. The upgrade rebuilds it. The second test is now `test_corrupt_response_for_a_later_file_of_a_shard_with_a_manifest_is_read_again`, with a manifest of format 4.
