# A checksum file counted as rsync's, and rsync's `.gz` file did not

A model that wrote none of the code found it, testing [the search for staging entries](staging-in-shard-without-files-is-missed.md).
Without `_SUCCESS`, `train` refused a snapshot with `.p.feather.crc32c`, and accepted one with `.part-00001.gz.Ab3dEf`. Both were regressions.

**Cause.** `crc32c` has six characters, like rsync's random suffix. `is_staging` required a format in the target's name, which
`part-00001.gz` lacks.

**Fix.** A codec's suffix suffices. More checksum suffixes are excluded, in either case.

**Tests.** `test_checksum_file_is_no_staging_entry` and `test_snapshot_with_a_running_job_waits_for_its_marker` in
`tests/nodes/coordinator/test_listing_completeness.py`.

**Cost.** A hidden sidecar with any other suffix of six letters or digits still holds back a snapshot without a marker. Excluding every
lowercase suffix was rejected, because (36/62)^6, or 3.8%, of rsync's suffixes have no capital letter.
