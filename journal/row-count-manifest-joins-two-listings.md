# With a manifest of row counts only, a stale copy with other file names failed the retrain

**Found by** a model that wrote none of the code, testing compactions. A shard's worker had the compacted files, and another worker the earlier
ones. The retrain failed with a row count that no disk had. Release 0.3.0 has the same fault.

**Cause.** For a shard with an exact size, `_ShardComparison.compare` joined the files of all holders, even beside a complete listing.

**Fix.** Beside a complete listing, another holder adds files only if it has all the listed ones. The shard's files are thus those of a real
disk. Using the complete listing alone was rejected, because a standby then could not supply a file that the primary has lost.

**Test.** `test_complete_listing_of_a_shard_with_an_exact_size_excludes_another_holders_earlier_files` and the test after it, in
`tests/coordinator/test_shard_files.py`.

**Cost.** A holder that has only the primary's lost file looks like a stale one, so that retrain now fails on the manifest's row count.
A manifest with `files` decides every such case.
