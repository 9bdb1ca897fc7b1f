# A truncated file in the root overrode the manifest

**Found by** a model that wrote none of the code, testing the verification of copies.
Every worker's copy equalled the manifest, but the retrain was delayed at a coverage of 75%.

**Cause.** The table took each byte count from the root's listing, and a worker holds a file only if it has that byte count.

**Fix.** Once a copy is verified against the manifest, the table takes its byte count, and a table with another is planned again.

**Test.** In `tests/nodes/coordinator/test_shard_files.py`:
`test_truncated_root_file_does_not_hide_a_copy_that_equals_the_manifest`.

**Cost.** The stored table then differs from the root's listing, so a failover starts such a retrain from its beginning.
