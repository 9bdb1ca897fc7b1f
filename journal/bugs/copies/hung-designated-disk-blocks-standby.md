# A designated worker's hung disk blocked its standby

Found by an earlier review, and reproduced on real processes by a model that wrote none of the code.

**Symptom.** The manifest had a hash of every byte, and the standby every file, but the retrain waited until the hung worker was killed.

**Cause.** No copy was used while a connected designated worker had not listed its disk, whatever verified the copy.

**Fix.** That wait no longer applies to copies that the manifest's hashes, or a registration since the request, verify.

**Tests.** `test_hung_designated_worker_does_not_block_a_registration_since_the_request` in `tests/training/test_registrations.py`, and
`test_hashes_verify_a_standby_until_a_slow_listing_shows_a_file_that_the_manifest_omits` in `tests/nodes/coordinator/test_shard_files.py`.

**Cost.** A file that the manifest omits is noticed only if the designated worker lists before the retrain ends.
