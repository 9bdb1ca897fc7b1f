# One denied `.crc` request ended the comparisons in its directory

- **Found by:** the model that [added the comparison](hadoop-checksums-are-not-compared.md), as a limit of it.
- **Symptom:** After status 403 for `.part-0.parquet.crc`, a corrupt `part-1.parquet` was opened although its own `.crc` file was readable.
- **Cause:** Without the permission to list, S3 denies each absent key, and each denial renewed the client and its credentials. To avoid that, a denial was remembered for the whole directory.
- **Fix:** That memory is deleted, so every part is looked up. The denial of such a lookup renews nothing, unless it names the token. Outdated credentials are renewed when a data file is denied.
- **Tests:** `test_corrupt_remote_part_is_refused_after_the_lookup_of_an_absent_checksum_file` and `test_denied_lookups_do_not_renew_the_credentials` in `tests/readers/test_hadoop_checksums.py`.
  The second replaces `test_denied_lookup_is_not_repeated_for_the_other_parts_of_a_directory`, which required the bug.
- **Cost:** One request each time such a part is opened, as with the permission to list. Not measured.
