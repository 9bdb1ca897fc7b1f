# With a manifest of row counts only, a stale copy with other file names failed the retrain

**Found by** a model that wrote none of the code, testing compactions. A shard's worker had the compacted files, and another worker the earlier
ones. The retrain failed with a row count that no disk had. Release 0.3.0 has the same fault.

**Cause.** For a shard with an exact size, `_ShardComparison.compare` joined the files of all holders, even beside a complete listing.

**Fix.** The complete listing is tried alone. Only if its rows contradict the manifest are the other holders' files added, and counted again.

**Failed attempt.** Adding a holder's files only if it has all the listed ones. An independent review showed that a lost file then failed the retrain although
a second worker had it, and that a copy made without deletions still did.

**Test.** `test_complete_listing_of_a_shard_with_an_exact_size_excludes_another_holders_earlier_files` and the test after it, in
`tests/nodes/coordinator/test_shard_files.py`.

**Cost.** A shard whose marked disk has lost a file is planned twice.
